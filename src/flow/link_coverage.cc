#include "flow/link_coverage.h"

#include <algorithm>

#include "flow/sampled_rate.h"

namespace bifrost {
namespace {

// After this, a silent session is taken for removed if another one reports its link.
constexpr Duration kSessionRemovalDelay = 10min;

// A restarted exporting process has a new source port.
bool has_successor(const ExportSessions& sessions, const ExportSessions::value_type& session) {
  return std::ranges::any_of(sessions, [&](const ExportSessions::value_type& other) {
    return other.first.version == session.first.version &&
           other.first.domain_id == session.first.domain_id &&
           other.second.start_time > session.second.receipt_time;
  });
}

}  // namespace

bool LinkCoverage::accept_record(const SessionKey& session, const FlowRecord& record,
                                 TimePoint now) {
  const auto* header = std::get_if<SampledHeader>(&record.content);
  const bool is_ipv6 = header != nullptr
                           ? header->input.is_ipv6()
                           : std::get<FlowSummary>(record.content).destination.is_ipv6;
  const size_t format =
      session.version == kSflowVersion
          ? 0
          : (header != nullptr ? 1 : 3) + size_t{session.version != kIpfixVersion};
  auto& times = format_times_[{record.input_ifindex, is_ipv6}];
  const auto is_recent = [&](const std::optional<TimePoint>& time) {
    return time > now - ExportActivity::kSilenceTimeout;
  };
  if (std::ranges::any_of(std::span(times).first(format), is_recent)) return false;
  times[format] = accept_time_ = now;
  rejected_count_ = 0;
  if (sessions_.size() < FlowDecoder::kMaxDomainCount) sessions_.insert(session);
  if (!std::exchange(is_covered_, true)) start_time_ = now;
  return true;
}

void LinkCoverage::update_sessions(const ExportSessions& sessions, TimePoint now) {
  const auto may_be_live = [&](const SessionKey& key) {
    return sessions.at(key).activity.may_be_live(now);
  };
  std::erase_if(sessions_, [&](const SessionKey& key) { return !sessions.contains(key); });
  const bool has_live_session = std::ranges::any_of(sessions_, may_be_live);
  std::erase_if(sessions_, [&](const SessionKey& key) {
    const auto& session = *sessions.find(key);
    return !may_be_live(key) &&
           (has_successor(sessions, session) ||
            (has_live_session && session.second.receipt_time < now - kSessionRemovalDelay));
  });
  has_silent_session_ = !std::ranges::all_of(sessions_, may_be_live);
  const bool has_only_rejections =
      rejected_count_ >= kMinRateSampleCount && accept_time_ < now - kRetentionWindow;
  const bool is_covered = !has_only_rejections && (sessions_.empty() || has_live_session);
  if (!std::exchange(is_covered_, is_covered)) start_time_ = now;
}

std::optional<TimePoint> LinkCoverage::find_covered_time(const ExportSessions& sessions) const {
  std::optional<TimePoint> time;
  for (const SessionKey& key : sessions_) {
    if (const auto session = sessions.find(key); session != sessions.end())
      time = std::max(time, std::optional(session->second.activity.get_covered_time()));
  }
  return time;
}

}  // namespace bifrost
