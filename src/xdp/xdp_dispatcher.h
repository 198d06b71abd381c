// An interface has one XDP program, but a probe must see each packet before the limiter drops it.
// The probe therefore attaches a dispatcher, which runs the two as tail calls from a pinned array.
// Either process can replace its stage atomically, and the other stage keeps running.
// See journal/xdp-input.md.
#pragma once

#include <functional>
#include <optional>

#include "xdp/bpf_objects.h"
#include "xdp/stages.h"

namespace bifrost {

// A pin with this prefix and a program's ID marks the program as an enforcer's.
inline constexpr std::string_view kProgramPinPrefix = "program_";

std::filesystem::path get_program_path(const std::filesystem::path& pin_directory,
                                       uint32_t program_id);
// The result is invalid if `program_id` has no such pin.
FileDescriptor open_pinned_program(const std::filesystem::path& pin_directory, uint32_t program_id);

// This pin holds the stages of the dispatcher `program_id`.
std::filesystem::path get_stages_path(const std::filesystem::path& pin_directory,
                                      int interface_index, uint32_t program_id);
std::vector<std::filesystem::path> list_stages_paths(const std::filesystem::path& pin_directory);

// Returns the ID of the program that is attached in the driver, or 0.
uint32_t query_xdp_program(int interface_index);

// Calls `update` with that ID, and again if it fails because the program has changed meanwhile, as
// when a probe and an enforcer start together.
Result<> update_xdp_hook(int interface_index, const std::function<Result<>(uint32_t)>& update);

// Atomically replaces `previous`, and fails if another program is attached. An invalid `previous`
// and a `descriptor` of -1 stand for no program. `remedy` ends the message of such a failure.
Result<> replace_xdp_program(int interface_index, const FileDescriptor& previous, int descriptor,
                             std::string_view remedy);

class XdpDispatcher {
 public:
  // Returns nullopt unless `attached_id`, the interface's program, is a dispatcher.
  static std::optional<XdpDispatcher> find(const std::filesystem::path& pin_directory,
                                           int interface_index, uint32_t attached_id);

  // Attaches the dispatcher `program_descriptor`, which uses the array `stages_descriptor`. If
  // `attached_id` is an enforcer's program, that becomes its limiter without missing a packet.
  static Result<XdpDispatcher> attach(const std::filesystem::path& pin_directory,
                                      int interface_index, uint32_t attached_id,
                                      int program_descriptor, int stages_descriptor);

  uint32_t get_program_id() const { return program_id_; }
  int get_stages_descriptor() const { return stages_.get(); }

  // Returns the ID of the stage's program, or 0.
  uint32_t query_stage(XdpStage stage) const;
  Result<> set_stage(XdpStage stage, int program_descriptor) const;
  void clear_stage(XdpStage stage) const;

 private:
  XdpDispatcher(uint32_t program_id, FileDescriptor stages)
      : program_id_(program_id), stages_(std::move(stages)) {}

  uint32_t program_id_;
  FileDescriptor stages_;
};

}  // namespace bifrost
