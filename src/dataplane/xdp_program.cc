#include "dataplane/xdp_program.h"

#include <bpf/libbpf.h>
#include <sodium.h>

#include <atomic>
#include <numeric>
#include <sstream>

namespace bifrost {
namespace {

constexpr std::pair<std::string_view, std::string_view> kEmbeddedObjects[] = {
#include "limiter.inc"
};

// Makes `map` use the map that is pinned at `path`, if there is one with the same dimensions.
void reuse_pinned_map(bpf_map* map, const std::filesystem::path& path) {
  const FileDescriptor pinned(bpf_obj_get(path.c_str()));
  const auto info = query_bpf_object<bpf_map_info>(pinned.get());
  if (info && info->type == bpf_map__type(map) && info->value_size == bpf_map__value_size(map) &&
      info->max_entries == bpf_map__max_entries(map)) {
    bpf_map__reuse_fd(map, pinned.get());
  }
}

// Expiry times are absolute, so the process must read the same clock as the BPF programs.
Result<> check_monotonic_offset() {
  std::string clock_name;  // The first line is that of the monotonic clock.
  int64_t offset_s = 0;
  std::istringstream(read_file("/proc/self/timens_offsets").value_or("")) >> clock_name >> offset_s;
  if (offset_s == 0) return {};
  return make_input_error("XDP rules cannot expire on time in a time namespace with an offset");
}

}  // namespace

Result<std::unique_ptr<XdpProgram>> XdpProgram::load(const XdpConfig& config, size_t slot_count,
                                                     size_t verified_set_count) {
  BIFROST_TRY(check_monotonic_offset());
  auto program = std::make_unique<XdpProgram>();
  program->slot_count_ = slot_count;
  program->verified_set_count_ = verified_set_count;
  BIFROST_TRY(program->create_maps_and_programs(config));
  const auto map_elements = [&]<typename Element>(std::shared_ptr<Element>& elements,
                                                  const char* name, size_t count) {
    return map_array<Element>(program->get_map_descriptor(name), count).map([&](auto mapping) {
      elements = std::move(mapping);
    });
  };
  BIFROST_TRY(map_elements(program->index_, ".bss", 1));
  BIFROST_TRY(map_elements(program->rules_, "rules", slot_count));
  BIFROST_TRY(map_elements(program->rule_details_, "rule_details", slot_count));
  BIFROST_TRY(map_elements(program->verified_sets_, "verified_sets", verified_set_count));
  return program;
}

Result<> XdpProgram::create_maps_and_programs(const XdpConfig& config) {
  BIFROST_ASSIGN(object_, open_bpf_object(kEmbeddedObjects[0].second));
  const auto find_map = [&](const char* name) {
    return bpf_object__find_map_by_name(object_.get(), name);
  };
  const size_t line_count = config.retransmission_table_bytes / sizeof(XdpSynLine);
  bpf_map__set_max_entries(find_map("syn_lines"), line_count);
  bpf_map__set_max_entries(find_map("verified_sets"), verified_set_count_);
  for (const char* name : {"rules", "rule_details", "credits", "drop_counts"})
    bpf_map__set_max_entries(find_map(name), slot_count_);
  for (const char* name : kPinnedMapNames)
    reuse_pinned_map(find_map(name), config.pin_directory / name);
  if (bpf_object__load(object_.get()) != 0) {
    return make_system_error(
        "load", "the BPF programs, which need Linux 6.1, CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON");
  }
  copy_drop_counts(config.pin_directory / "drop_counts");
  for (const char* name : kPinnedMapNames) {
    BIFROST_TRY(replace_pin(get_map_descriptor(name), config.pin_directory / name));
  }
  return initialize_syn_hash(line_count);
}

// Only from a map of another size. The copy lacks the drops from now until the programs are
// replaced.
void XdpProgram::copy_drop_counts(const std::filesystem::path& path) const {
  const FileDescriptor pinned(bpf_obj_get(path.c_str()));
  const auto info = query_bpf_object<bpf_map_info>(pinned.get());
  if (!info || info->value_size != sizeof(uint64_t) || info->max_entries == slot_count_) return;
  std::vector<uint64_t> counts(libbpf_num_possible_cpus());
  for (uint32_t slot = 0;
       slot < slot_count_ && bpf_map_lookup_elem(pinned.get(), &slot, counts.data()) == 0; ++slot) {
    bpf_map_update_elem(get_map_descriptor("drop_counts"), &slot, counts.data(), BPF_ANY);
  }
}

Result<> XdpProgram::initialize_syn_hash(uint64_t line_count) const {
  const int descriptor = get_map_descriptor("syn_hash");
  const uint32_t index = 0;
  XdpSynHash hash{};
  if (bpf_map_lookup_elem(descriptor, &index, &hash) == 0 && hash.line_count == line_count) {
    return {};
  }
  hash.line_count = line_count;
  randombytes_buf(hash.keys, sizeof(hash.keys));
  if (bpf_map_update_elem(descriptor, &index, &hash, BPF_ANY) == 0) return {};
  return make_system_error("write", "the retransmission table's key");
}

int XdpProgram::get_program_descriptor(BpfHook hook) const {
  constexpr std::array kNames = {"bifrost_xdp", "bifrost_ingress", "bifrost_egress"};
  return bpf_program__fd(
      bpf_object__find_program_by_name(object_.get(), kNames[static_cast<size_t>(hook)]));
}

int XdpProgram::get_map_descriptor(const char* name) const {
  return bpf_object__find_map_fd_by_name(object_.get(), name);
}

Result<> XdpProgram::set_port_masters(const std::map<uint32_t, uint32_t>& masters) {
  if (masters == port_masters_) return {};
  const int descriptor = get_map_descriptor("port_masters");
  std::erase_if(port_masters_, [&](const auto& entry) {
    return !masters.contains(entry.first) && bpf_map_delete_elem(descriptor, &entry.first) == 0;
  });
  for (const auto& [port, master] : masters) {
    if (bpf_map_update_elem(descriptor, &port, &master, BPF_ANY) != 0)
      return make_system_error("write", "the ports of a bond");
    port_masters_[port] = master;
  }
  std::atomic_ref(index_->port_count).store(port_masters_.size());
  return {};
}

Result<uint64_t> XdpProgram::read_drop_count(uint32_t slot) const {
  std::vector<uint64_t> counts(libbpf_num_possible_cpus());
  if (bpf_map_lookup_elem(get_map_descriptor("drop_counts"), &slot, counts.data()) != 0) {
    return make_system_error("read", "a drop counter");
  }
  return std::reduce(counts.begin(), counts.end());
}

Result<> XdpProgram::reset_drop_count(uint32_t slot) const {
  const std::vector<uint64_t> counts(libbpf_num_possible_cpus());
  if (bpf_map_update_elem(get_map_descriptor("drop_counts"), &slot, counts.data(), BPF_ANY) == 0) {
    return {};
  }
  return make_system_error("reset", "a drop counter");
}

}  // namespace bifrost
