#include "probe/profile_keeper.h"

#include "probe/handshake_monitor.h"
#include "profile/profile_encoding.h"

namespace bifrost {
namespace {

constexpr Duration kLearningDelay = 5s;
// Once the profile has this much, it waits as long as the ceilings do for a flood's alert.
constexpr Duration kMinEstablishedTime = 8s;
constexpr Duration kInitialLearningTime = CeilingTable::kLearningTime;
// Between these, the interval is the learned time, so a crash loses at most half of a profile.
constexpr Duration kMinProfileWriteInterval = 5s;
constexpr Duration kMaxProfileWriteInterval = 5min;

Duration get_learning_delay(Duration learned_time) {
  const Duration rounded_time = learned_time + 500ms;
  if (rounded_time < kInitialLearningTime) return 0s;
  return rounded_time < kMinEstablishedTime ? kLearningDelay : CeilingTable::kRaiseDelay;
}

}  // namespace

ProfileKeeper::ProfileKeeper(EventLoop& loop, const CeilingKeeper& ceilings,
                             SampleProvider& sampler, std::shared_ptr<FileSystem> file_system,
                             PacketRate link_rate)
    : loop_(loop),
      ceilings_(ceilings),
      sampler_(sampler),
      link_rate_(link_rate),
      file_(loop, std::move(file_system), kProfileFormat),
      tables_{ProfileTable(loop.generate_random(), link_rate),
              ProfileTable(loop.generate_random(), link_rate)} {
  wire::StoredProfiles message;
  file_.read_latest(message, [&] { return restore_tables(message); });
}

Result<> ProfileKeeper::restore_tables(const wire::StoredProfiles& message) {
  if (std::cmp_not_equal(message.tables_size(), tables_.size())) {
    return make_error(ErrorCode::kCorrupt, "the table count is {}", message.tables_size());
  }
  BIFROST_ASSIGN(auto inbound,
                 ProfileTable::decode(message.tables(0), loop_.generate_random(), link_rate_));
  BIFROST_ASSIGN(auto outbound,
                 ProfileTable::decode(message.tables(1), loop_.generate_random(), link_rate_));
  tables_ = {std::move(inbound), std::move(outbound)};
  write_time_ = loop_.now();
  return {};
}

void ProfileKeeper::set_own_prefixes(std::span<const Prefix> prefixes) {
  own_ranges_ = RangeSet(to_address_ranges(prefixes));
  if (!start_time_) start_time_ = loop_.now();
}

wire::NormalProfile ProfileKeeper::build_profile(const Prefix& destination, Direction direction,
                                                 size_t max_count) {
  const auto ceilings = ceilings_.find_precise_ceilings(direction, destination);
  if (!ceilings) return {};
  ProfileTable& table = tables_[direction];
  wire::NormalProfile profile = encode_profile_packets(
      table.draw_packets(destination, std::min(max_count, kMaxSamplesPerQuery)));
  profile.set_unseen_pps(float(table.bound_unseen_pps(destination)));
  if (profile.unseen_pps() == 0 || !profile.weights_pps().empty())
    profile.set_learned_ms(to_milliseconds(table.get_learned_time(destination)));
  profile.mutable_ceilings_pps()->Assign(ceilings->begin(), ceilings->end());
  return profile;
}

TimePoint ProfileKeeper::learn_handshakes(Direction direction) {
  HandshakeMonitor* handshakes = sampler_.find_handshakes();
  if (handshakes == nullptr) return TimePoint::max();
  ProfileTable& table = tables_[direction];
  HandshakeTracker& tracker = handshakes->get_tracker(direction);
  const TimePoint known_through = tracker.get_known_through();
  tracker.visit_handshakes(std::exchange(marked_through_[direction], known_through), known_through,
                           [&](const RetainedSample& syn) {
                             table.mark_answering(get_destination_key(syn.sample.input));
                           });
  table.add_verified_clients(tracker.take_verified_clients());
  return known_through;
}

void ProfileKeeper::learn_seconds(Direction direction, std::vector<RecordedSecond> seconds) {
  const ProfileTable& table = tables_[direction];
  const TimePoint known_through = learn_handshakes(direction);
  if (!start_time_) return;

  std::vector<RecordedSecond>& pending = pending_seconds_[direction];
  std::ranges::move(seconds, std::back_inserter(pending));
  const TimePoint now = loop_.now();
  std::erase_if(pending, [&](const RecordedSecond& second) {
    return second.end <= *start_time_ || second.start < now - sampler_.get_retention();
  });
  if (ceilings_.get_table(direction).is_learning() && table.get_learned_time() == 0s) return;
  while (!pending.empty()) {
    const Duration delay = get_learning_delay(table.get_learned_time());
    if (pending.front().end > std::min(known_through, now - delay)) break;
    learn_second(direction, pending);
    pending.erase(pending.begin());
  }
}

// Learns the first of `seconds`. A second may hold the start or the end of a flood without
// exceeding a ceiling, so its neighbors must be within the ceilings too.
void ProfileKeeper::learn_second(Direction direction, std::span<const RecordedSecond> seconds) {
  const TimePoint start = std::max(seconds[0].start, *start_time_);
  const TimePoint end = seconds[0].end;
  ProfileSecond second{.duration = end - start,
                       .max_probability = 1 / sampler_.get_export_sampling_rate(),
                       .excluded_ranges = ceilings_.get_watched_ranges()};
  second.excluded_ranges.insert(ceilings_.get_table(direction).get_unlearned_ranges());
  for (const RecordedSecond& recorded : seconds.first(std::min<size_t>(seconds.size(), 2))) {
    second.excluded_ranges.insert(recorded.exceeded_ranges);
  }
  second.excluded_ranges.insert(
      std::exchange(last_exceeded_[direction], seconds[0].exceeded_ranges));
  second.excluded_ranges = second.excluded_ranges.intersect(own_ranges_);
  second.packets.reserve(last_packet_counts_[direction] + last_packet_counts_[direction] / 4);
  sampler_.visit_retained_samples(direction, start, end, [&](const RetainedSample& packet) {
    if (own_ranges_.contains(get_destination_key(packet.sample.input))) {
      second.packets.push_back(packet);
    }
  });
  sampler_.label_flows(direction, second.duration, second.packets);
  if (HandshakeMonitor* handshakes = sampler_.find_handshakes()) {
    const HandshakeTracker& tracker = handshakes->get_tracker(direction);
    second.completion_factor = tracker.get_completion_factor();
    second.are_answers_known = tracker.get_known_time(start, end) == second.duration;
    tracker.visit_handshakes(start, end,
                             [&](const RetainedSample& syn) { second.handshakes.push_back(syn); });
  }
  last_packet_counts_[direction] = second.packets.size();
  tables_[direction].add_second(second);
}

void ProfileKeeper::write_if_due() {
  const Duration learned_time =
      std::max(tables_[0].get_learned_time(), tables_[1].get_learned_time());
  const Duration interval =
      std::clamp(learned_time, kMinProfileWriteInterval, kMaxProfileWriteInterval);
  // Silence is not worth a sync until it has lasted.
  const bool is_silent = tables_[0].empty() && tables_[1].empty();
  if (!start_time_ || !file_.is_writable() || learned_time == 0s ||
      (write_time_ && loop_.now() - *write_time_ < (is_silent ? 1h : interval))) {
    return;
  }
  write_time_ = loop_.now();
  wire::StoredProfiles message;
  for (const ProfileTable& table : tables_) *message.add_tables() = table.encode();
  file_.start_write(message);
}

}  // namespace bifrost
