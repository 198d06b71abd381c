// A member revokes a node's certificate with an X.509 certificate revocation list (CRL) of its CA.
// A revocation is permanent, so the dates and the order of a CA's lists do not matter.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "roster/certificates.h"

namespace bifrost {

inline constexpr size_t kMaxRevocationListBytes = 64 << 10;  // About 2,300 certificates.

// Its signature has been verified.
struct RevocationList {
  Certificate ca_certificate;
  std::string der;
  std::set<SerialNumber> serial_numbers;
};

Result<RevocationList> sign_revocation_list(const CertifiedKey& ca,
                                            const std::set<SerialNumber>& serial_numbers,
                                            WallTime now);
// Fails unless `ca_certificate` has signed `der`.
Result<RevocationList> verify_revocation_list(const Certificate& ca_certificate, std::string der);

std::string to_pem(const RevocationList& list);
// Returns the lists of a PEM file, possibly none. The file must also hold the CA of each.
Result<std::vector<RevocationList>> read_revocation_lists(const std::filesystem::path& path);

}  // namespace bifrost
