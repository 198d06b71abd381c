// Reports the expiry of the certificate that the manager's API serves, which Bifrost does not
// issue.
#pragma once

#include "common/event_loop.h"
#include "http/http_server.h"

namespace bifrost {

// Shorter than for the nodes, because ACME clients renew 30 days ahead.
inline constexpr Duration kApiExpiryWarningPeriod = std::chrono::days(14);

// Of the first certificate in the file.
Result<WallTime> read_expiry_time(const HttpTlsFiles& files);

class ApiCertificateMonitor {
 public:
  // Without `files`, the expiry time is WallTime::max().
  ApiCertificateMonitor(EventLoop& loop, std::optional<HttpTlsFiles> files);

  // Call whenever the API has loaded the files.
  void read_certificate();
  // Fails after the expiry.
  Result<> check_health() const;

 private:
  void update_warning(const std::filesystem::path& file);

  EventLoop& loop_;
  const std::optional<HttpTlsFiles> files_;
  WallTime expiry_time_ = WallTime::max();
  Timer timer_;
};

}  // namespace bifrost
