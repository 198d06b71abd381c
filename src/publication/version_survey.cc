#include "publication/version_survey.h"

namespace bifrost {

void VersionSurvey::fetch_versions(Callback on_done) {
  if (loop_.now() < expiry_time_) return on_done(versions_);
  callbacks_.push_back(std::move(on_done));
  if (callbacks_.size() > 1) return;
  versions_ = {};
  wire::Request request;
  request.mutable_query();
  request.set_asks_release(true);
  requester_.send_request(
      std::move(request), {.reference = {loop_.now()}},
      [this](Asn asn, const wire::Answer& answer) {
        versions_.answers[asn] = {answer.roster_version(),
                                  validate_name(answer.release()) ? answer.release() : "",
                                  answer.has_disconnected_replica()};
      },
      [this](std::vector<MemberFailure> failures) {
        versions_.failures = std::move(failures);
        expiry_time_ = loop_.now() + 1s;
        for (const Callback& callback : std::exchange(callbacks_, {})) callback(versions_);
      });
}

}  // namespace bifrost
