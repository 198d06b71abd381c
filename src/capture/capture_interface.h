// The network interface of a live input, with the rings that one thread reads from it.
#pragma once

#include <functional>

#include "capture/carrier_monitor.h"
#include "capture/frame_ring.h"

namespace bifrost {

class CaptureInterface final : public RingSource {
 public:
  // Needs CAP_NET_RAW. Fails with kUnavailable if the interface is down.
  static Result<std::unique_ptr<CaptureInterface>> open(const std::string& name,
                                                        bool is_promiscuous);

  const std::string& get_name() const { return name_; }
  int get_index() const { return index_; }
  int get_hardware_type() const { return hardware_type_; }  // An ARPHRD_ value.
  // As of the last take_carrier_loss(). 0: none.
  uint32_t get_xdp_program_id() const { return monitor_->get_xdp_program_id(); }

  void add_ring(std::unique_ptr<FrameRing> ring) { rings_.push_back(std::move(ring)); }
  // Adds a condition to check_interface().
  void set_check(std::function<Result<>()> check) { check_ = std::move(check); }

  // Enables take_interface_drops(). Call it for one of an input's threads.
  Result<> monitor_drops();

  std::vector<FrameRing*> list_rings() override;
  InterfaceDrops take_interface_drops() override {
    return drop_monitor_ ? drop_monitor_->take_drops() : InterfaceDrops();
  }
  bool take_carrier_loss() override { return monitor_->take_carrier_loss(); }
  // Fails if the interface has no carrier, or was down or removed at any time since open().
  Result<> check_interface() override;

 private:
  CaptureInterface() = default;

  std::string name_;
  int index_ = 0;
  int hardware_type_ = 0;
  FileDescriptor socket_;  // Holds the promiscuous mode, and gets an error if the interface stops.
  std::optional<CarrierMonitor> monitor_;
  std::shared_ptr<InterfaceDropMonitor> drop_monitor_;
  std::function<Result<>()> check_;
  std::vector<std::unique_ptr<FrameRing>> rings_;
};

// Returns the number of queues on which the interface, or a port below it, receives. 1 if unknown.
size_t count_receive_queues(const std::string& interface_name);

}  // namespace bifrost
