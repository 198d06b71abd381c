// In an alliance, each daemon has a machine that fits its load. In a lab that is short of CPU, the
// kernel gives every runnable process the same share, so routers and hubs fall behind while all
// other daemons wait for them. These settings need no privileges; see journal/density.md.
#pragma once

#include <sys/types.h>

#include "lab/cluster/layout.h"

namespace bifrost::lab {

class CpuSharing {
 public:
  explicit CpuSharing(const Layout& layout);

  // Gives the processes that the calling thread starts one address layout, which saves a tenth of
  // their CPU time. Applies only to a dense lab that listens on loopback addresses alone.
  void set_address_layout() const;

  // Routers and clients keep the lab's own priority.
  void set_priority(const NodeId& node, pid_t pid) const;

 private:
  const Layout& layout_;
  bool is_dense_ = false;
  int max_nice_increment_ = 5;
};

}  // namespace bifrost::lab
