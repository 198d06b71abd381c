// The revocation lists that a node knows. A certificate is revoked if any list of its CA names it,
// so neither an older list nor one from a restored configuration directory can readmit it.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "common/event_loop.h"
#include "roster/revocation_list.h"

namespace bifrost {

class RevocationStore {
 public:
  // Each list of a CA normally includes the previous one, and replaces it.
  static constexpr size_t kMaxListsPerCa = 8;

  explicit RevocationStore(EventLoop& loop) : loop_(loop) {}

  // Adds the lists in `directory`, which it creates, and from then on stores every new list there.
  Result<> open_directory(const std::filesystem::path& directory);

  // Returns false, and changes nothing, if `list` revokes no further certificate.
  bool add_list(const RevocationList& list);
  bool has_list(const Certificate& ca_certificate, std::string_view der) const;
  bool is_revoked(const Certificate& ca_certificate, const SerialNumber& serial_number) const;
  const std::map<Certificate, std::vector<RevocationList>>& get_lists() const { return lists_; }

 private:
  void start_write(const Certificate& ca_certificate);
  std::string format_lists(const Certificate& ca_certificate) const;

  EventLoop& loop_;
  std::filesystem::path directory_;  // Empty: nothing is stored.
  std::map<Certificate, std::vector<RevocationList>> lists_;
  std::map<Certificate, Timer> write_timers_;  // Has the CAs with a current or recent write.
};

}  // namespace bifrost
