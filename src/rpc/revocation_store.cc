#include "rpc/revocation_store.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "common/fault_counter.h"
#include "common/files.h"

namespace bifrost {
namespace {

// Bounds the disk writes that another member can cause with a series of lists.
constexpr Duration kRevocationWriteInterval = 1s;

std::string get_list_file_name(const Certificate& ca_certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const uint8_t*>(ca_certificate.der.data()), ca_certificate.der.size(),
         hash.data());
  return fmt::format("{:02x}.pem", fmt::join(hash, ""));
}

void record_store_failure(const Clock& clock, const Error& error) {
  static FaultCounter failures("revocation_list_failures_total",
                               "Revocation lists that could not be read, stored or kept.");
  failures.record(clock, "revocation lists: {}", error.message);
}

}  // namespace

Result<> RevocationStore::open_directory(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    if (file.path().extension() != ".pem") continue;
    // Peers send their lists on each connection, which restores a damaged file.
    const auto lists = read_revocation_lists(file.path());
    if (!lists) record_store_failure(loop_, lists.error());
    for (const RevocationList& list : lists.value_or(std::vector<RevocationList>())) add_list(list);
  }
  // The first write creates the directory, so that a full disk prevents no start.
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.native(), error.message());
  }
  directory_ = directory;
  for (const auto& [ca_certificate, lists] : lists_) start_write(ca_certificate);
  return {};
}

bool RevocationStore::add_list(const RevocationList& list) {
  if (std::ranges::all_of(list.serial_numbers, [&](const SerialNumber& serial_number) {
        return is_revoked(list.ca_certificate, serial_number);
      })) {
    return false;
  }
  std::vector<RevocationList>& lists = lists_[list.ca_certificate];
  std::erase_if(lists, [&](const RevocationList& other) {
    return std::ranges::includes(list.serial_numbers, other.serial_numbers);
  });
  if (lists.size() == kMaxListsPerCa) {
    record_store_failure(
        loop_, make_input_error("a CA has over {} lists of which none includes another; rotate it",
                                kMaxListsPerCa)
                   .value());
    return false;
  }
  lists.push_back(list);
  start_write(list.ca_certificate);
  return true;
}

bool RevocationStore::has_list(const Certificate& ca_certificate, std::string_view der) const {
  const auto entry = lists_.find(ca_certificate);
  return entry != lists_.end() && std::ranges::count(entry->second, der, &RevocationList::der) > 0;
}

bool RevocationStore::is_revoked(const Certificate& ca_certificate,
                                 const SerialNumber& serial_number) const {
  const auto entry = lists_.find(ca_certificate);
  return entry != lists_.end() && std::ranges::any_of(entry->second, [&](const auto& list) {
           return list.serial_numbers.contains(serial_number);
         });
}

// A write that fails, or whose lists have changed meanwhile, is repeated after the interval.
void RevocationStore::start_write(const Certificate& ca_certificate) {
  if (directory_.empty() || !write_timers_.try_emplace(ca_certificate).second) return;
  const std::string content = format_lists(ca_certificate);
  const auto result = std::make_shared<Result<>>();
  const auto end_interval = [=, this] {
    write_timers_.erase(ca_certificate);
    if (!*result || content != format_lists(ca_certificate)) start_write(ca_certificate);
  };
  loop_.run_blocking(
      [=, path = directory_ / get_list_file_name(ca_certificate)] {
        *result = create_private_directories(path.parent_path());
        if (*result) *result = write_file_atomically(path, content);
      },
      [=, this] {
        if (!*result) record_store_failure(loop_, result->error());
        write_timers_[ca_certificate] = loop_.schedule(kRevocationWriteInterval, end_interval);
      });
}

std::string RevocationStore::format_lists(const Certificate& ca_certificate) const {
  std::string text = to_pem(ca_certificate);
  for (const RevocationList& list : lists_.at(ca_certificate)) text += to_pem(list);
  return text;
}

}  // namespace bifrost
