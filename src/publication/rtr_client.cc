#include "publication/rtr_client.h"

#include <fmt/ranges.h>

#include "common/fault_counter.h"
#include "common/files.h"
#include "common/recent_warnings.h"
#include "packet/byte_order.h"
#include "store/sqlite_database.h"

namespace bifrost {
namespace {

// Polling also shows a cache that has failed without closing its connection.
constexpr Duration kMaxRtrPollInterval = 10s;

void report_roa_file_error(const Clock& clock, const Error& error) {
  static FaultCounter counter("rpki_file_errors_total",
                              "Failed reads and writes of the stored RPKI data.");
  counter.record(clock, "stored RPKI data: {}", error.message);
}

}  // namespace

void set_rpki_failure_gauge(bool has_failed) {
  get_gauge("rpki_cache_unavailable", "1 while no configured RPKI cache delivers data.")
      .Set(has_failed ? 1 : 0);
}

RtrClient::RtrClient(RtrEnvironment environment, RpkiConfig config, std::filesystem::path path)
    : environment_(std::move(environment)), config_(std::move(config)), path_(std::move(path)) {
  if (const Result<> result = restore_roas();
      !result && result.error().code != ErrorCode::kNotFound)
    report_roa_file_error(loop_, result.error());
}

void RtrClient::start(RoaHandler on_change) {
  on_change_ = std::move(on_change);
  const Duration poll_interval = std::min(config_.expiry / 4, kMaxRtrPollInterval);
  for (const Endpoint& cache : config_.caches)
    connections_.emplace_back(environment_, cache, poll_interval, [this] { select_cache(); });
}

// The file is a CRC-32 and a wire::StoredRoas.
Result<> RtrClient::restore_roas() {
  BIFROST_ASSIGN(const std::string content, read_file(path_));
  wire::StoredRoas message;
  if (content.size() < 4 ||
      load_big_u32(to_byte_span(content).data()) !=
          compute_checksum(content.data() + 4, content.size() - 4) ||
      !parse_message(std::string_view(content).substr(4), message)) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt", path_.native());
  }
  const int64_t age_ms = to_unix_ms(loop_.wall_now()) - message.sync_unix_ms();
  if (std::abs(age_ms) >= config_.expiry / 1ms) return {};
  BIFROST_ASSIGN(RoaTable table, decode_roas(message));
  set_roas(std::make_shared<const RoaTable>(std::move(table)));
  set_sync_time(loop_.wall_now() - std::max<int64_t>(age_ms, 0) * 1ms);
  return {};
}

void RtrClient::set_roas(std::shared_ptr<const RoaTable> roas) {
  roas_ = std::move(roas);
  status_.roa_count = roas_ ? count_roas(*roas_) : 0;
  get_gauge("rpki_roas", "Unexpired ROA payloads from the RPKI cache.")
      .Set(double(status_.roa_count));
  if (on_change_) on_change_(roas_);
}

void RtrClient::set_sync_time(WallTime time) {
  status_.sync_time = time;
  expiry_timer_ = loop_.schedule(time + config_.expiry - loop_.wall_now(), [this] {
    status_.sync_time.reset();
    set_warning("rpki", fmt::format("the RPKI data has expired after {} s without a cache, so no "
                                    "ROA validates a published prefix",
                                    config_.expiry / 1s));
    has_warned_ = true;
    set_roas(nullptr);
  });
}

// An empty table is that of a failed validator, and says nothing about any ROA.
void RtrClient::select_cache() {
  const auto selected = std::ranges::find_if(connections_, [&](const RtrConnection& connection) {
    return connection.get_roas() && !connection.get_roas()->empty() &&
           connection.get_sync_time() + config_.expiry > loop_.wall_now();
  });
  if (selected == connections_.end()) return report_failures();
  if (std::exchange(status_.connected_cache, selected->get_cache()) != selected->get_cache())
    spdlog::info("synchronized with the RPKI cache {}", selected->get_cache());
  set_rpki_failure_gauge(false);
  clear_warning("rpki");
  has_warned_ = false;
  set_sync_time(selected->get_sync_time());
  const bool has_changed = selected->get_roas() != roas_;
  if (has_changed) set_roas(selected->get_roas());
  if (has_changed || std::chrono::abs(*status_.sync_time - stored_sync_time_) > config_.expiry / 16)
    store_roas();
}

void RtrClient::report_failures() {
  status_.connected_cache.reset();
  set_rpki_failure_gauge(true);
  if (std::exchange(has_warned_, true)) return;
  std::vector<std::string> reasons;
  for (const RtrConnection& connection : connections_) {
    if (!connection.get_roas() && connection.get_failure().empty()) continue;
    reasons.push_back(fmt::format(
        "the RPKI cache {} is unreachable or has no data ({})", connection.get_cache(),
        connection.get_failure().empty() ? "it serves no current ROA" : connection.get_failure()));
  }
  set_warning("rpki", fmt::format("{}; {}", fmt::join(reasons, "; "),
                                  roas_ ? "the last data applies until rpki.expire_s has passed"
                                        : "no ROA validates a published prefix"));
}

void RtrClient::store_roas() {
  stored_sync_time_ = status_.sync_time.value();
  loop_.run_blocking(
      [&clock = loop_, path = path_, roas = roas_, time_ms = to_unix_ms(stored_sync_time_)] {
        wire::StoredRoas message = encode_roas(*roas);
        message.set_sync_unix_ms(time_ms);
        const std::string bytes = message.SerializeAsString();
        std::array<uint8_t, 4> checksum{};
        store_big_u32(checksum.data(), compute_checksum(bytes.data(), bytes.size()));
        const Result<> result =
            write_file_atomically(path, std::string(to_string_view(checksum)) + bytes);
        if (!result) report_roa_file_error(clock, result.error());
      },
      nullptr);
}

}  // namespace bifrost
