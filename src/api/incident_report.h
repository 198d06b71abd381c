// Readable descriptions of the API's JSON resources, shared by the reports and the CLI.
#pragma once

#include <map>

#include "api/document.h"
#include "api/json.h"

namespace bifrost {

// Looks up members in a JSON list of {"asn", "name", "contact"}.
class MemberDirectory {
 public:
  explicit MemberDirectory(const Json& members);

  std::string get_label(uint32_t asn) const;  // "AS64512 Example Net"
  std::string get_contact(uint32_t asn) const;

 private:
  std::map<uint32_t, Json> members_;
};

// Takes an incident or a lease: "tcp_syn to 198.18.0.1/32, destination port 80".
std::string describe_traffic(const Json& resource);
// Takes an entry, a lease or an override: "b-edge", "a-b (outbound)", "AS65010 at ix" or "ix (whole
// port)".
std::string describe_link(const Json& resource);
std::string describe_evidence(const Json& resource);
// "pinned at 500 pps"
std::string describe_override(const Json& choice);
// The rate with the allowances of the client classes.
std::string describe_lease_rate(const Json& lease);
std::string describe_drop_count(const Json& resource);
// "active", or "refused (policy: ...)".
std::string describe_lease_state(const Json& lease);
std::string describe_lease_expiry(const Json& lease);
// Returns "-" for null.
std::string describe_rate(const Json& pps);
// `name` is "offered" or "delivered".
std::string describe_measured_rate(const Json& object, const std::string& name);
// Adds NAME_bps if that is known: "45.0 kpps, 21.6 Mbit/s".
std::string describe_packet_and_bit_rate(const Json& object, const std::string& name);
size_t count_limits_in_force(const Json& incident);

// Appends one section for the silent members and one for those that answered with gaps.
void add_unreached_sections(const Json& unreached, const MemberDirectory& members,
                            Document& document);

// These take the result of convert_incident().
Document describe_incident(const Json& incident);
std::string draw_incident_dot(const Json& incident);

}  // namespace bifrost
