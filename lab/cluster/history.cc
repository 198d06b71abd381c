#include "lab/cluster/history.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

namespace bifrost::lab {
namespace {

constexpr size_t kMaxQueuedEventBytes = 128 << 10;

FileDescriptor open_history_file(const Path& path) {
  return FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
}

std::vector<Json> read_history(const Path& file) {
  std::vector<Json> events;
  HistoryReader reader(file);
  while (std::optional<Json> event = reader.read_event()) events.push_back(std::move(*event));
  return events;
}

}  // namespace

ScenarioClock::ScenarioClock() {
  void* memory =
      mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  state_ = new (memory) State();
}

ScenarioClock::~ScenarioClock() {
  munmap(state_, sizeof(State));
}

void ScenarioClock::start(WallTime start_time) {
  const SystemClock clock;
  state_->start_wall_time = start_time;
  state_->start_time = clock.now() + (start_time - clock.wall_now());
}

double ScenarioClock::get_time_s() const {
  return to_seconds(SystemClock().now() - state_->start_time.load());
}

WallTime ScenarioClock::to_wall_time(double time_s) const {
  return state_->start_wall_time.load() + from_seconds(time_s);
}

void ScenarioClock::sleep_until(double time_s) const {
  std::this_thread::sleep_until(state_->start_time.load() + from_seconds(time_s));
}

Result<HistoryQueue> create_history_queue() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("create", "the history queue");
  }
  return HistoryQueue{FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

Result<> drain_history_queue(const HistoryQueue& queue, const Path& path) {
  const FileDescriptor file = open_history_file(path);
  std::string buffer(kMaxQueuedEventBytes, '\0');
  while (true) {
    const ssize_t size = recv(queue.receiver.get(), buffer.data(), buffer.size(), 0);
    if (size == 0) return {};
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return make_system_error("read", "the history queue");
    BIFROST_TRY(write_all(file, std::string_view(buffer).substr(0, size), path.native()));
  }
}

HistoryWriter::HistoryWriter(const Path& path, const ScenarioClock& clock,
                             const HistoryQueue& queue)
    : file_(open_history_file(path)), clock_(clock), queue_(queue) {}

void HistoryWriter::append(std::string_view type, const Json& fields,
                           std::optional<double> time_s) const {
  if (!time_s) time_s = clock_.get_time_s();
  const Json header = {
      {"event", type}, {"t_s", *time_s}, {"unix_s", to_unix_seconds(clock_.to_wall_time(*time_s))}};
  std::string line = header.dump();
  // Joining the two objects' texts avoids a copy of `fields`, which can have 100,000 values.
  if (!fields.empty()) {
    line.back() = ',';
    line.append(fields.dump(-1, ' ', false, Json::error_handler_t::replace), 1);
  }
  line += '\n';
  if (queue_.sender && line.size() <= kMaxQueuedEventBytes &&
      send(queue_.sender.get(), line.data(), line.size(), MSG_NOSIGNAL) > 0) {
    return;
  }
  if (write(file_.get(), line.data(), line.size()) != std::ssize(line)) {
    spdlog::error("{}", make_system_error("append to", "the history").value().message);
  }
}

std::optional<Json> HistoryReader::read_event() {
  while (true) {
    std::string text;
    file_.clear();
    std::getline(file_, text);
    partial_line_ += text;
    if (!file_.good()) return std::nullopt;
    Json event = Json::parse(std::exchange(partial_line_, ""), nullptr, /*allow_exceptions=*/false);
    if (event.contains("event") && event.contains("t_s"))
      return std::make_optional(std::move(event));
    spdlog::warn("skipping a history line that is not an event");
  }
}

Result<std::vector<Json>> read_histories(const std::vector<Path>& files) {
  std::vector<std::future<std::vector<Json>>> parsed_files;
  for (const Path& file : files) {
    if (access(file.c_str(), R_OK) != 0) return make_system_error("read", file.string());
    parsed_files.push_back(std::async(std::launch::async, read_history, file));
  }
  std::vector<Json> events;
  for (auto& parsed_file : parsed_files)
    std::ranges::move(parsed_file.get(), std::back_inserter(events));
  std::ranges::stable_sort(events, {}, [](const Json& event) { return event.value("t_s", 0.0); });
  return events;
}

}  // namespace bifrost::lab
