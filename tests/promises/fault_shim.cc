// Preloaded into the daemons. Offsets the wall clock by SKEW_MS, and copies each synced file to
// SYNCED_DIRECTORY, from which a power loss restores it. It shares no code with the lab's library.
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

// NOLINTBEGIN(concurrency-mt-unsafe,readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  constexpr int64_t kSecondNs = 1'000'000'000;
  static const int64_t skew_ns = std::strtoll(std::getenv("SKEW_MS"), nullptr, 10) * 1'000'000;
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    const int64_t time_ns = (time->tv_sec * kSecondNs) + time->tv_nsec + skew_ns;
    *time = {.tv_sec = time_ns / kSecondNs, .tv_nsec = time_ns % kSecondNs};
  }
  return status;
}

extern "C" int fsync(int descriptor) {
  struct stat status = {};
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  const std::string directory = std::getenv("SYNCED_DIRECTORY");
  const std::string temporary = directory + "/temporary-" + std::to_string(gettid());
  const int input = open(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), O_RDONLY);
  const int output = open(temporary.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  while (sendfile(output, input, nullptr, 1 << 24) > 0) {
  }
  close(input);
  close(output);
  return std::rename(temporary.c_str(), (directory + "/" + std::to_string(status.st_ino)).c_str());
}

extern "C" int fdatasync(int descriptor) {
  return fsync(descriptor);
}
// NOLINTEND(concurrency-mt-unsafe,readability-inconsistent-declaration-parameter-name)
