// The figures of docs/promises.md. They deliberately repeat the daemons' constants, so that a
// change to one of those fails the checks instead of changing them.
#pragma once

#include <cstddef>

namespace bifrost::lab {

inline constexpr double kRetentionSeconds = 60;
inline constexpr double kMaxSkewSeconds = 2;
inline constexpr double kMaxPathSeconds = 0.5;
// A traced packet is searched this far on each side of its capture time.
inline constexpr double kSearchRadiusSeconds = 2 * kMaxSkewSeconds + kMaxPathSeconds;
inline constexpr double kFalseMatchRate = 0x1p-16;  // Per packet and bucket.

inline constexpr double kEvidenceSeconds = 10;
inline constexpr int kMinEvidenceCount = 16;
// 1e-9 per incident-hour, divided among the directed links and their evaluations in an hour.
inline constexpr double kMaxFalseMatchBound = 1e-9 / 65536 / 36000;

// L1 and L4: the size of an entry that must be found.
inline constexpr double kMinEntryShare = 0.01;
inline constexpr double kMinEntryPacketCount = 100;
// L4: what shows that an entry carries a flood.
inline constexpr double kMinAnswerCount = 30;
inline constexpr double kMinAnswerShare = 1.0 / 3;
inline constexpr double kMinRecordedSeconds = 10;
inline constexpr double kFloodPeakFactor = 10;
inline constexpr double kMaxUnreportedSeconds = 600;
inline constexpr size_t kMaxSourcePrefixCount = 3;  // In one header value.
// L2: what shows that a link carries none.
inline constexpr double kFloodlessSeconds = 60;
inline constexpr double kCrowdPeakFactor = 8;
inline constexpr double kMaxCompleteAckLoss = 0.1;  // Up to this loss, handshakes complete.
inline constexpr double kMinFailedAckLoss = 0.2;    // From this loss, they fail.
// The earlier peak is that of the first kFirstPeakSeconds recorded, and then rises by at most
// kMaxPeakRise in kPeakRiseSeconds. Any factor applies to at least kMinPeakPps.
inline constexpr double kFirstPeakSeconds = 5;
inline constexpr double kMaxPeakRise = 4;
inline constexpr double kPeakRiseSeconds = 3600;
inline constexpr double kMinPeakPps = 5;

// With the gate: the multiples of the destination's earlier peak below which L2 applies, and from
// which L4 (b) and (c) do.
inline constexpr double kWithinBudgetFactor = 1.5;
inline constexpr double kAboveBudgetFactor = 2.5;
inline constexpr double kAboveBudgetMarginPps = 50;
// The same for the multiples of a declared capacity.
inline constexpr double kWithinCapacityFactor = 0.75;
inline constexpr double kAboveCapacityFactor = 1.25;

inline constexpr double kDefaultToleratedShare = 0.005;
inline constexpr double kMaxClientLoss = 0.05;

inline constexpr double kMaxRuleSeconds = 120;
inline constexpr double kLeaseSeconds = 60;
inline constexpr double kRenewalSeconds = 20;
inline constexpr double kNonceSeconds = 10;
inline constexpr double kHoldSeconds = 60;  // A limit outlasts its flood by this long.
inline constexpr double kCloseRetrySeconds = 120;
inline constexpr double kMaxRoundIntervalSeconds = 30;
inline constexpr double kRevocationHoldSeconds = 3600;

// What a probe recorded this shortly before a crash may not be on its disk.
inline constexpr double kSealSeconds = 3;
// Time after a fault's end in which a node may still be starting or reconnecting.
inline constexpr double kRecoverySeconds = 5;
// Time in which a due renewal or withdrawal reaches the router, including a recovery or takeover.
inline constexpr double kOrderSeconds = 15;

}  // namespace bifrost::lab
