#include "roster/roster_file.h"

#include <algorithm>
#include <set>

#include "common/files.h"
#include "roster/signature.h"

namespace bifrost {
namespace {

constexpr size_t kMaxTextBytes = 256;

// The signed form of a roster: a sequence of netstrings, with each list preceded by its length.
class CanonicalWriter {
 public:
  void write(std::string_view bytes) {
    text_.append(std::to_string(bytes.size())).append(":").append(bytes).append(",");
  }
  void write(uint64_t number) { write(std::to_string(number)); }
  void write(Asn asn) { write(uint64_t{asn.value}); }
  void write(const Certificate& certificate) { write(certificate.der); }
  void write(const PublicKey& key) { write_bytes(key.bytes); }

  void write(const Prefix& prefix) {
    write_bytes(prefix.address.get_bytes());
    write(static_cast<uint64_t>(prefix.length));
  }

  void write(const ManagerAddress& manager) {
    write(manager.name);
    write(manager.address.host);
    write(uint64_t{manager.address.port});
  }

  void write(const Member& member) {
    write(member.asn);
    write(member.name);
    write(member.contact);
    write(member.prefixes);
    write(member.ca_certificates);
    write(member.signing_keys);
    write(member.managers);
    write(member.neighbors);
  }

  template <typename T>
  void write(const std::vector<T>& values) {
    write(values.size());
    for (const T& value : values) write(value);
  }

  const std::string& get_text() const { return text_; }

 private:
  void write_bytes(std::span<const uint8_t> bytes) {
    write(std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  }

  std::string text_;
};

std::string format_value(Asn asn) {
  return std::to_string(asn.value);
}

std::string format_value(const Certificate& certificate) {
  return fmt::format("\"{}\"", encode_base64(certificate.der));
}

std::string format_value(const ManagerAddress& manager) {
  return fmt::format("{{ name = \"{}\", address = \"{}\" }}", manager.name, manager.address);
}

template <typename T>
std::string format_value(const T& value) {
  return fmt::format("\"{}\"", to_string(value));
}

template <typename T>
std::string format_list(std::string_view key, const std::vector<T>& values) {
  constexpr size_t kMaxLineLength = 100;
  std::vector<std::string> texts;
  texts.reserve(values.size());
  for (const T& value : values) texts.push_back(format_value(value));
  std::string line = fmt::format("{} = [{}]\n", key, fmt::join(texts, ", "));
  if (texts.size() <= 1 || line.size() <= kMaxLineLength) return line;
  return fmt::format("{} = [\n  {},\n]\n", key, fmt::join(texts, ",\n  "));
}

template <typename T>
std::string format_optional_list(std::string_view key, const std::vector<T>& values) {
  return values.empty() ? "" : format_list(key, values);
}

Result<Certificate> parse_certificate(std::string_view text) {
  BIFROST_ASSIGN(std::string der, decode_base64(text));
  return Certificate{std::move(der)};
}

std::vector<ManagerAddress> read_managers(const TomlTable& member) {
  std::vector<ManagerAddress> managers;
  std::set<std::string> names;
  for (const TomlTable& table : member.get_tables("managers")) {
    managers.push_back({table.get_name("name"), table.get("address", parse_endpoint)});
    if (!names.insert(managers.back().name).second) {
      table.reject_value("name", "another manager of this member has the same name");
    }
  }
  return managers;
}

Member read_member(const TomlTable& table) {
  Member member{.asn = table.get("asn", parse_asn),
                .name = table.get("name", parse_display_text),
                .contact = table.get("contact", parse_display_text),
                .prefixes = table.get_list("prefixes", parse_prefix),
                .ca_certificates = table.get_list("ca_certificates", parse_certificate),
                .signing_keys = table.get_list("signing_keys", parse_public_key),
                .managers = read_managers(table),
                .neighbors = table.get_list("neighbors", parse_asn),
                .grants = table.get_list("grants", parse_prefix),
                .customer_asns = table.get_list("customer_asns", parse_asn)};
  const auto require_entry = [&](std::string_view key, const auto& values) {
    table.require_key(key);
    if (values.empty()) table.reject_value(key, "expected at least one entry");
  };
  require_entry("ca_certificates", member.ca_certificates);
  require_entry("signing_keys", member.signing_keys);
  require_entry("managers", member.managers);
  return member;
}

}  // namespace

Result<std::string> parse_display_text(std::string_view text) {
  if (text.empty() || text.size() > kMaxTextBytes ||
      std::ranges::any_of(text, [](unsigned char character) { return std::iscntrl(character); })) {
    return make_input_error("expected 1 to {} bytes of text without control characters",
                            kMaxTextBytes);
  }
  return std::string(text);
}

std::string hash_roster(const Roster& roster) {
  CanonicalWriter writer;
  writer.write(roster.get_version());
  writer.write(roster.get_members());
  // Appended, so that a roster without these fields has the hash that earlier releases compute.
  for (const Member& member : roster.get_members()) {
    if (!member.has_publication_rights()) continue;
    writer.write(member.asn);
    writer.write(member.grants);
    writer.write(member.customer_asns);
  }
  return hash_payload(SignatureDomain::kRoster, Asn{}, writer.get_text());
}

RosterSignature sign_roster(const Roster& roster, const PrivateKey& alliance_key) {
  return {alliance_key.public_key, sign_bytes(alliance_key, hash_roster(roster))};
}

Result<int> verify_roster(const SignedRoster& signed_roster, const AllianceTrust& trust) {
  return verify_roster_signatures(signed_roster.roster.get_version(),
                                  hash_roster(signed_roster.roster), signed_roster.signatures,
                                  trust);
}

Result<int> verify_roster_signatures(uint64_t version, std::string_view hash,
                                     const std::vector<RosterSignature>& signatures,
                                     const AllianceTrust& trust) {
  std::set<PublicKey> signers;
  for (const auto& [key, signature] : signatures) {
    if (std::ranges::count(trust.keys, key) > 0 && verify_bytes(key, hash, signature)) {
      signers.insert(key);
    }
  }
  if (std::ssize(signers) < trust.quorum) {
    return make_error(ErrorCode::kForbidden,
                      "roster version {} has valid signatures of {} trusted key(s), but the quorum "
                      "is {}; any change to its content needs new signatures",
                      version, signers.size(), trust.quorum);
  }
  return static_cast<int>(signers.size());
}

Result<> check_succession(const Roster& roster, const std::filesystem::path& roster_file,
                          uint64_t accepted_version, std::string_view accepted_hash) {
  if (roster.get_version() > accepted_version || hash_roster(roster) == accepted_hash) return {};
  return make_error(ErrorCode::kForbidden,
                    "{}: version {} is refused: this member has accepted a different roster with "
                    "version {}, and the version must increase",
                    roster_file.native(), roster.get_version(), accepted_version);
}

std::string format_member(const Member& member) {
  return fmt::format("[[members]]\nasn = {}\nname = {}\ncontact = {}\n", member.asn.value,
                     quote_toml(member.name), quote_toml(member.contact)) +
         format_list("prefixes", member.prefixes) + format_optional_list("grants", member.grants) +
         format_optional_list("customer_asns", member.customer_asns) +
         format_list("neighbors", member.neighbors) + format_list("managers", member.managers) +
         format_list("signing_keys", member.signing_keys) +
         format_list("ca_certificates", member.ca_certificates);
}

std::string format_signature(const RosterSignature& signature) {
  return fmt::format("[[signatures]]\nkey = \"{}\"\nsignature = \"{}\"\n", to_string(signature.key),
                     encode_base64(signature.signature));
}

std::string format_unsigned_roster(uint64_t version, const std::vector<Member>& members) {
  std::string text = fmt::format("version = {}\n", version);
  for (const Member& member : members) text += "\n" + format_member(member);
  return text;
}

std::string format_roster(const SignedRoster& signed_roster) {
  const Roster& roster = signed_roster.roster;
  std::string text = format_unsigned_roster(roster.get_version(), roster.get_members());
  for (const RosterSignature& signature : signed_roster.signatures) {
    text += "\n" + format_signature(signature);
  }
  return text;
}

std::string format_trust(const AllianceTrust& trust) {
  return fmt::format("quorum = {}\n", trust.quorum) + format_list("keys", trust.keys);
}

Result<SignedRoster> parse_roster(const TomlTable& root) {
  const auto version = root.get_integer("version", 1, INT64_MAX);
  std::vector<Member> members;
  std::set<Asn> asns;
  for (const TomlTable& table : root.get_tables("members")) {
    members.push_back(read_member(table));
    if (!asns.insert(members.back().asn).second) {
      table.reject_value("asn", fmt::format("{} is listed twice", members.back().asn));
    }
  }
  std::vector<RosterSignature> signatures;
  for (const TomlTable& table : root.get_tables("signatures")) {
    signatures.push_back(
        {table.get("key", parse_public_key), table.get("signature", decode_base64)});
  }
  BIFROST_TRY(root.finish());
  return SignedRoster{Roster(version, std::move(members)), std::move(signatures)};
}

Result<SignedRoster> read_roster_file(const std::filesystem::path& path) {
  return read_toml_file(path).and_then(parse_roster);
}

Result<AllianceTrust> read_trust_file(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(path));
  root.require_key("keys");
  AllianceTrust trust{.keys = root.get_list("keys", parse_public_key)};
  if (trust.keys.empty()) root.reject_value("keys", "expected at least one key");
  if (std::set(trust.keys.begin(), trust.keys.end()).size() != trust.keys.size()) {
    root.reject_value("keys", "a key is listed twice");
  }
  trust.quorum = static_cast<int>(root.get_integer("quorum", 1, std::ssize(trust.keys)));
  BIFROST_TRY(root.finish());
  return trust;
}

Result<Member> read_member_file(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(path));
  const std::vector<TomlTable> tables = root.get_tables("members");
  if (tables.size() != 1) root.reject_value("members", "expected exactly one [[members]] entry");
  Member member = tables.empty() ? Member() : read_member(tables.front());
  BIFROST_TRY(root.finish());
  return member;
}

Result<SignedRoster> parse_verified_roster(std::string_view text, const std::string& source,
                                           const AllianceTrust& trust) {
  BIFROST_ASSIGN(SignedRoster signed_roster, parse_toml(text, source).and_then(parse_roster));
  if (const auto verified = verify_roster(signed_roster, trust); !verified) {
    return make_error(verified.error().code, "{}: {}", source, verified.error().message);
  }
  return signed_roster;
}

Result<SignedRoster> read_verified_roster(const std::filesystem::path& path,
                                          const AllianceTrust& trust) {
  BIFROST_ASSIGN(const std::string text, read_file(path));
  return parse_verified_roster(text, path, trust);
}

}  // namespace bifrost
