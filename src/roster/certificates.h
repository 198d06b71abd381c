// Each member runs its own X.509 certificate authority (CA), which issues its nodes' certificates.
// A node certificate's subject is its NodeId: O=AS64512, OU=manager, CN=0. Thread-safe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "roster/keys.h"

namespace bifrost {

// Kept encoded, because a manager needs to parse only its neighbors' certificates.
struct Certificate {
  std::string der;
  auto operator<=>(const Certificate&) const = default;
};

struct SerialNumber {
  std::string hex;  // In upper case, without leading zeros.
  auto operator<=>(const SerialNumber&) const = default;
};

struct CertifiedKey {
  Certificate certificate;
  PrivateKey key;
};

// What a node needs for mutual TLS.
struct TlsCredentials {
  std::vector<Certificate> ca_certificates;  // Of its own member; several during a rotation.
  CertifiedKey node;
};

inline constexpr Duration kDefaultCaLifetime = std::chrono::days(3650);
inline constexpr Duration kDefaultCertificateLifetime = std::chrono::days(365);
inline constexpr Duration kExpiryWarningPeriod = std::chrono::days(30);

// Certificates are valid from one day before `now`, which allows for wrong clocks.
CertifiedKey create_ca(Asn asn, WallTime now, Duration lifetime = kDefaultCaLifetime);
// The same with an existing key. A CA's name depends only on `asn` and the key.
CertifiedKey create_ca(Asn asn, const PrivateKey& key, WallTime now,
                       Duration lifetime = kDefaultCaLifetime);
// Generates the node's key too.
Result<CertifiedKey> issue_certificate(const CertifiedKey& ca, const NodeId& node, WallTime now,
                                       Duration lifetime = kDefaultCertificateLifetime);

// Returns the identity that `certificate` claims, without verifying it.
Result<NodeId> get_claimed_node(const Certificate& certificate);
Result<WallTime> get_expiry_time(const Certificate& certificate);
Result<SerialNumber> get_serial_number(const Certificate& certificate);
// Accepts hexadecimal digits in either case, with colons or "0x", as `openssl x509` prints them.
Result<SerialNumber> parse_serial_number(std::string_view text);
Result<PublicKey> get_public_key(const Certificate& certificate);
// Returns the first host name or address among the subject's alternative names.
Result<std::string> get_server_name(const Certificate& certificate);

// Checks that the key fits the certificate and that the certificate is valid under one of the CAs.
Result<NodeId> verify_credentials(const TlsCredentials& credentials, WallTime now);

std::string to_pem(const Certificate& certificate);
// Returns the one or more certificates of a PEM file.
Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& path);

}  // namespace bifrost
