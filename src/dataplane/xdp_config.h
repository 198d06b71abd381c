#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "common/identifiers.h"

namespace bifrost {

inline constexpr size_t kMaxXdpRuleCount = 10'000;

struct XdpLink {
  std::string interface;
  uint16_t vlan_id = 0;  // The outer tag. 0: all of the interface's frames.
};

struct XdpConfig {
  std::map<LinkId, XdpLink> links;
  // Limits inbound packets with a tc filter too. That is slower than XDP, but needs no support from
  // the driver, and a probe on this host still captures the packets that are dropped.
  bool uses_tc_ingress = false;
  // In a BPF file system. Holds what a restarted enforcer needs.
  std::filesystem::path pin_directory = "/run/bifrost/bpf";
  // The default keeps nearly every SYN of a 45 Mpps flood for 1 s, and most for 2.5 s.
  size_t retransmission_table_bytes = size_t{512} << 20;
  size_t max_rules = 200;
};

}  // namespace bifrost
