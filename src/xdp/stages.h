// The indexes of a dispatcher's program array, in the order in which the stages run. Shared by C++
// and BPF code, and by releases that run on one interface. Every stage must be SEC("xdp.frags").
#pragma once

enum XdpStage { kXdpCaptureStage, kXdpLimiterStage, kXdpStageCount };
