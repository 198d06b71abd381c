#include "publication/rtr_client.h"

#include <netdb.h>
#include <rtrlib/rtrlib.h>
#include <sys/socket.h>
#include <unistd.h>

#include <deque>
#include <mutex>
#include <ranges>

#include "common/fault_counter.h"
#include "common/files.h"
#include "common/recent_warnings.h"
#include "common/text.h"
#include "packet/byte_order.h"
#include "roster/prefix_lists.h"
#include "store/sqlite_database.h"

namespace bifrost {
namespace {

constexpr unsigned kRtrRetryIntervalS = 2;
constexpr unsigned kMaxRtrRefreshIntervalS = 60;
constexpr unsigned kMaxRtrExpireIntervalS = 172'800;  // RtrClient expires the data itself.
constexpr timeval kRtrConnectTimeout{.tv_sec = 2};

// Replaces librtr's own connect, whose select() overflows its set above descriptor 1023.
int connect_to_cache(void* endpoint_pointer) {
  const auto& endpoint = *static_cast<const Endpoint*>(endpoint_pointer);
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints,
                  &addresses) != 0) {
    return -1;
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(addresses, freeaddrinfo);
  for (const addrinfo* address = addresses; address != nullptr; address = address->ai_next) {
    FileDescriptor descriptor(socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDTIMEO, &kRtrConnectTimeout,
               sizeof(kRtrConnectTimeout));
    if (connect(descriptor.get(), address->ai_addr, address->ai_addrlen) == 0)
      return descriptor.release();
  }
  return -1;
}

// Debian's librtr prints every state change to `stderr`, as "(TIME): TEXT", and has no log hook.
// This makes those lines debug records. The logger keeps the stream that it was created with.
void redirect_librtr_output() {
  const auto write_line = [](void*, const char* data, size_t size) -> ssize_t {
    const std::string_view line(data, size);
    if (!line.starts_with('(')) return write(STDERR_FILENO, data, size);
    spdlog::debug("librtr: {}", trim_file_text(line));
    return ssize_t(size);
  };
  static FILE* const kStream = fopencookie(nullptr, "w", {.write = write_line});
  setvbuf(kStream, nullptr, _IOLBF, BUFSIZ);
  stderr = kStream;
}

// The table also holds the records of a failed cache, which are skipped.
std::shared_ptr<const RoaTable> copy_roas(const rtr_socket& source) {
  std::pair<const rtr_socket*, RoaTable> context{&source, {}};
  const auto add_record = [](const pfx_record* record, void* context_pointer) {
    auto& [expected_socket, table] = *static_cast<decltype(context)*>(context_pointer);
    IpAddress address{.is_ipv6 = record->prefix.ver == LRTR_IPV6};
    if (record->socket != expected_socket || record->min_len > address.get_bit_count()) return;
    for (ptrdiff_t index = 0; index < address.get_bit_count() / 32; ++index) {
      store_big_u32(address.bytes.data() + 4 * index, address.is_ipv6
                                                          ? record->prefix.u.addr6.addr[index]
                                                          : record->prefix.u.addr4.addr);
    }
    table[Asn{record->asn}].push_back({make_prefix(address, record->min_len), record->max_len});
  };
  pfx_table_for_each_ipv4_record(source.pfx_table, add_record, &context);
  pfx_table_for_each_ipv6_record(source.pfx_table, add_record, &context);
  for (std::vector<Roa>& roas : context.second | std::views::values) {
    sort_and_deduplicate(roas);
    roas.shrink_to_fit();
  }
  return std::make_shared<const RoaTable>(std::move(context.second));
}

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

struct RtrClient::Sessions {
  struct Session : rtr_socket {
    RtrClient* client = nullptr;
    Endpoint endpoint;
    ::tr_socket transport{};
    rtr_socket* socket_pointer = this;
    rtr_connection_state_fp notify_manager = nullptr;
  };

  // librtr's public callback misses the end of each update after the first.
  static void handle_state(const rtr_socket* socket, rtr_socket_state state, void* config,
                           void* group) {
    auto& session = static_cast<Session&>(*const_cast<rtr_socket*>(socket));
    RtrClient& client = *session.client;
    if (state == RTR_ESTABLISHED) {
      client.sessions_->report_sync(session);
    } else if (state == RTR_ERROR_TRANSPORT || state == RTR_ERROR_FATAL ||
               state == RTR_ERROR_NO_DATA_AVAIL) {
      // librtr would repeat the serial query of a session that a restarted cache refuses.
      session.request_session_id = true;
      client.loop_.post([&session] { session.client->handle_failure(session.endpoint); });
    } else if (state == RTR_RESET) {
      const std::lock_guard lock(client.sessions_->mutex);
      client.sessions_->copied_version = {};
    }
    session.notify_manager(socket, state, config, group);
  }

  void report_sync(Session& session) {
    const std::lock_guard lock(mutex);
    const std::pair<const Session*, uint32_t> version(&session, session.serial_number);
    auto roas = std::exchange(copied_version, version) != version ? copy_roas(session) : nullptr;
    session.client->loop_.post([&session, roas = std::move(roas)] {
      session.client->handle_sync(session.endpoint, roas);
    });
  }

  std::deque<Session> sessions;
  rtr_mgr_config* manager = nullptr;
  std::mutex mutex;
  std::pair<const Session*, uint32_t> copied_version;  // With its serial number.
};

RtrClient::RtrClient(EventLoop& loop, RpkiConfig config, std::filesystem::path path)
    : loop_(loop), config_(std::move(config)), path_(std::move(path)) {
  if (const Result<> result = restore_roas();
      !result && result.error().code != ErrorCode::kNotFound)
    report_roa_file_error(loop, result.error());
}

RtrClient::~RtrClient() {
  if (!sessions_ || sessions_->manager == nullptr) return;
  rtr_mgr_stop(sessions_->manager);
  rtr_mgr_free(sessions_->manager);
}

Result<> RtrClient::start(RoaHandler on_change) {
  on_change_ = std::move(on_change);
  redirect_librtr_output();
  sessions_ = std::make_unique<Sessions>();
  std::vector<rtr_mgr_group> groups;
  for (const Endpoint& cache : config_.caches) {
    Sessions::Session& session = sessions_->sessions.emplace_back();
    session.client = this;
    session.endpoint = cache;
    std::string port = std::to_string(cache.port);
    const tr_tcp_config settings{.host = session.endpoint.host.data(),
                                 .port = port.data(),
                                 .data = &session.endpoint,
                                 .new_socket = connect_to_cache};
    tr_tcp_init(&settings, &session.transport);
    session.tr_socket = &session.transport;
    groups.push_back({&session.socket_pointer, 1, uint8_t(groups.size())});
  }
  const auto refresh_s = std::clamp<unsigned>(config_.expiry / 4s, 1, kMaxRtrRefreshIntervalS);
  if (rtr_mgr_init(&sessions_->manager, groups.data(), groups.size(), refresh_s,
                   kMaxRtrExpireIntervalS, kRtrRetryIntervalS, nullptr, nullptr, nullptr,
                   nullptr) != RTR_SUCCESS) {
    return make_error(ErrorCode::kIo, "cannot initialize librtr for {} caches", groups.size());
  }
  for (Sessions::Session& session : sessions_->sessions) {
    rtr_set_interval_mode(&session, RTR_INTERVAL_MODE_IGNORE_ANY);
    session.notify_manager = std::exchange(session.connection_state_fp, Sessions::handle_state);
  }
  if (rtr_mgr_start(sessions_->manager) == RTR_SUCCESS) return {};
  return make_error(ErrorCode::kIo, "cannot start the thread for {}", config_.caches.front());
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
  status_.roa_count = 0;
  if (roas_) {
    for (const auto& list : *roas_ | std::views::values) status_.roa_count += list.size();
  }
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
    if (sessions_) {
      const std::lock_guard lock(sessions_->mutex);
      sessions_->copied_version = {};
    }
    set_roas(nullptr);
  });
}

// `roas` is null if the cache's data has not changed.
void RtrClient::handle_sync(const Endpoint& cache, std::shared_ptr<const RoaTable> roas) {
  if (!roas && !roas_) return;  // It has expired meanwhile, so the next refresh copies it.
  if (std::exchange(status_.connected_cache, cache) != cache)
    spdlog::info("synchronized with the RPKI cache {}", cache);
  set_rpki_failure_gauge(false);
  clear_warning("rpki");
  has_warned_ = false;
  set_sync_time(loop_.wall_now());
  const bool has_changed = roas != nullptr;
  if (has_changed) set_roas(std::move(roas));
  if (has_changed || std::chrono::abs(loop_.wall_now() - stored_sync_time_) > config_.expiry / 16)
    store_roas();
}

void RtrClient::handle_failure(const Endpoint& cache) {
  if (status_.connected_cache.value_or(cache) != cache) return;
  status_.connected_cache.reset();
  set_rpki_failure_gauge(true);
  if (std::exchange(has_warned_, true)) return;
  set_warning("rpki", fmt::format("the RPKI cache {} is unreachable or has no data; {}", cache,
                                  roas_ ? "its last data applies until rpki.expire_s has passed"
                                        : "no ROA validates a published prefix"));
}

void RtrClient::store_roas() {
  stored_sync_time_ = loop_.wall_now();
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
