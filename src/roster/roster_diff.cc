#include "roster/roster_diff.h"

#include <openssl/sha.h>

#include <algorithm>
#include <set>

namespace bifrost {
namespace {

// The fingerprint that `openssl x509 -fingerprint -sha256` prints, without colons.
std::string describe_value(const Certificate& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const uint8_t*>(certificate.der.data()), certificate.der.size(),
         hash.data());
  return fmt::format("sha256:{:02X}", fmt::join(hash, ""));
}

std::string describe_value(const ManagerAddress& manager) {
  return fmt::format("{} at {}", manager.name, manager.address);
}

template <typename T>
std::string describe_value(const T& value) {
  return to_string(value);
}

void add_member_changes(Asn asn, const Member& before, const Member& after,
                        std::vector<RosterChange>& changes) {
  if (before.name != after.name)
    changes.push_back({asn, before.name.empty() ? "member" : "name", before.name, after.name});
  if (before.contact != after.contact)
    changes.push_back({asn, "contact", before.contact, after.contact});
  const auto compare_lists = [&](const char* field, auto list) {
    for (const auto& value : before.*list) {
      if (!std::ranges::binary_search(after.*list, value))
        changes.push_back({asn, field, describe_value(value), ""});
    }
    for (const auto& value : after.*list) {
      if (!std::ranges::binary_search(before.*list, value))
        changes.push_back({asn, field, "", describe_value(value)});
    }
  };
  compare_lists("prefixes", &Member::prefixes);
  compare_lists("grants", &Member::grants);
  compare_lists("customer_asns", &Member::customer_asns);
  compare_lists("neighbors", &Member::neighbors);
  compare_lists("managers", &Member::managers);
  compare_lists("signing_keys", &Member::signing_keys);
  compare_lists("ca_certificates", &Member::ca_certificates);
}

}  // namespace

std::vector<RosterChange> list_roster_changes(const Roster& old_roster, const Roster& new_roster) {
  std::set<Asn> asns;
  for (const Roster* roster : {&old_roster, &new_roster}) {
    for (const Member& member : roster->get_members()) asns.insert(member.asn);
  }
  const Member absent_member;
  std::vector<RosterChange> changes;
  for (const Asn asn : asns) {
    const Member* before = old_roster.find_member(asn);
    if (const Member* after = new_roster.find_member(asn)) {
      add_member_changes(asn, before != nullptr ? *before : absent_member, *after, changes);
    } else {
      changes.push_back({asn, "member", before->name, ""});
    }
  }
  return changes;
}

}  // namespace bifrost
