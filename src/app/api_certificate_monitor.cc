#include "app/api_certificate_monitor.h"

#include "api/document.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "roster/certificates.h"

namespace bifrost {

Result<WallTime> read_expiry_time(const HttpTlsFiles& files) {
  BIFROST_ASSIGN(const auto certificates, read_certificates(files.certificate_file));
  return get_expiry_time(certificates.front());
}

ApiCertificateMonitor::ApiCertificateMonitor(EventLoop& loop, std::optional<HttpTlsFiles> files)
    : loop_(loop), files_(std::move(files)) {
  read_certificate();
}

void ApiCertificateMonitor::read_certificate() {
  const Result<WallTime> expiry_time = files_ ? read_expiry_time(*files_) : WallTime::max();
  if (!expiry_time) return set_warning("api_certificate", expiry_time.error().message);
  expiry_time_ = *expiry_time;
  get_gauge("api_certificate_expiry_timestamp_seconds", "When the API's certificate expires.")
      .Set(to_unix_seconds(expiry_time_));
  if (files_) update_warning(files_->certificate_file);
}

Result<> ApiCertificateMonitor::check_health() const {
  if (loop_.wall_now() <= expiry_time_) return {};
  return make_error(ErrorCode::kUnavailable, "the API's certificate has expired");
}

void ApiCertificateMonitor::update_warning(const std::filesystem::path& file) {
  if (loop_.wall_now() + kApiExpiryWarningPeriod < expiry_time_) {
    timer_ = loop_.schedule(1h, [this, file] { update_warning(file); });
    return clear_warning("api_certificate");
  }
  set_warning("api_certificate",
              fmt::format("the API's certificate is valid only until {}; replace {} and reload",
                          format_unix_time(to_unix_seconds(expiry_time_)), file.native()));
}

}  // namespace bifrost
