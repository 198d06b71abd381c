#include "digest/segment_store.h"

#include <utility>

#include "common/protocol_limits.h"
#include "digest/degraded_mode.h"
#include "digest/segment_format.h"

namespace bifrost {

Result<std::shared_ptr<SegmentStore>> SegmentStore::open(EventLoop& loop,
                                                         std::shared_ptr<FileSystem> file_system,
                                                         const std::string& boot_id,
                                                         HashImplementation hash_implementation) {
  std::shared_ptr<SegmentStore> store(new SegmentStore(loop, std::move(file_system)));
  store->boot_hash_ = compute_checksum(to_byte_span(boot_id));
  BIFROST_ASSIGN(
      RecoveredSegments recovered,
      recover_segments(*store->file_system_, loop, store->boot_hash_, hash_implementation));
  store->recovered_states_ = std::move(recovered.links);
  store->log_ = std::make_shared<SegmentLog>(store->file_system_, std::move(recovered.segments));
  return store;
}

RecoveredState SegmentStore::take_recovered_state(const std::string& link) {
  auto node = recovered_states_.extract(link);
  RecoveredState state = node ? std::move(node.mapped()) : RecoveredState();
  const TimePoint now = loop_.now();
  for (RecoveredDirection& direction : state.directions) {
    direction.coverage.add_gap(
        {wire::GAP_REASON_NOT_RECORDING, node ? open_time_ : now - kBucketLifetime, now});
  }
  return state;
}

void SegmentStore::write_records(std::vector<OutgoingRecord> records, WriteCallback on_done) {
  waiting_writers_.push_back({records.size(), std::move(on_done)});
  std::ranges::move(records, std::back_inserter(waiting_records_));
  // Deferred, so that the links that rotate together share the write.
  if (!std::exchange(is_writing_, true))
    loop_.post(guard_.wrap_callback([this] { start_write(); }));
}

void SegmentStore::start_write() {
  is_writing_ = !waiting_writers_.empty();
  if (!is_writing_) return;
  auto locations = std::make_shared<Result<std::vector<FilterLocation>>>();
  loop_.run_blocking(
      [weak_log = std::weak_ptr(log_), records = std::exchange(waiting_records_, {}), locations,
       now = loop_.now(), segment_id = loop_.generate_random()]() mutable {
        if (const auto log = weak_log.lock()) {
          *locations = log->write_records(std::move(records), now, segment_id);
        }
      },
      guard_.wrap_callback([this, writers = std::exchange(waiting_writers_, {}), locations] {
        finish_write(writers, *locations);
      }));
}

void SegmentStore::finish_write(const std::vector<Writer>& writers,
                                const Result<std::vector<FilterLocation>>& locations) {
  if (!locations) report_degraded_mode("write_failed", locations.error().message);
  size_t offset = 0;
  for (const Writer& writer : writers) {
    writer.on_done(locations.map([&](const std::vector<FilterLocation>& all) {
      return std::span(all).subspan(offset, writer.record_count);
    }));
    offset += writer.record_count;
  }
  start_write();
}

}  // namespace bifrost
