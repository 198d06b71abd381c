// Asks every member for its roster version and release, on demand.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "trace/requester.h"

namespace bifrost {

struct MemberVersions {
  struct Versions {
    uint64_t roster_version = 0;
    std::string release;  // Empty if a running manager's release predates publications.
    bool has_disconnected_replica = false;  // `release` does not cover that manager.
  };

  std::map<Asn, Versions> answers;
  std::vector<MemberFailure> failures;
};

class VersionSurvey {
 public:
  using Callback = std::function<void(const MemberVersions& versions)>;

  VersionSurvey(EventLoop& loop, Requester& requester) : loop_(loop), requester_(requester) {}

  // Callers share a survey, and its result for 1 s. `on_done` may run during this call.
  void fetch_versions(Callback on_done);

 private:
  EventLoop& loop_;
  Requester& requester_;
  MemberVersions versions_;
  TimePoint expiry_time_ = TimePoint::min();
  std::vector<Callback> callbacks_;
};

}  // namespace bifrost
