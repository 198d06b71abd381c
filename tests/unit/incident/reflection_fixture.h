// Forged requests go from the victim's address to reflectors behind b-edge, whose replies flood it.
#pragma once

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {

class ReflectionTest : public IncidentTest {
 protected:
  static constexpr uint16_t kForgedPayloadSize = 28;
  inline static const Path kFromSpoofer = {"c-edge", "b-c", "b-edge"};
  inline static const Path kFromVictim = {"a-victim", "a-d", "d-edge2"};
  inline static const Path kToVictim = {"d-edge2", "a-d", "a-victim"};
  // The victim's queries leave the alliance, and return on the spoofer's link.
  inline static const Path kViaSpoofer = {"a-victim", "a-edge", "c-edge", "b-c", "b-edge2"};

  ReflectionTest() {
    on_manager_start_ = [this](char member, int index) {
      get_manager(member, index).get_incidents().set_prefix_settings(prefix_settings_);
    };
  }

  Flow& add_exchange(const Path& path, const Path& reply_path, double pps,
                     std::string_view servers) {
    Flow& requests = add_flow(path, pps, servers);
    requests.spec.vector = wire::VECTOR_UDP;
    requests.spec.source_prefixes = {*parse_prefix(victim_)};
    requests.spec.destination_port = port_;
    if (reply_path.empty()) return requests;
    Flow& replies = add_flow(reply_path, 0, victim_);
    replies.spec.vector = wire::VECTOR_UDP;
    replies.requests = &requests;
    return requests;
  }

  Flow& add_forged_requests(const Path& path = kFromSpoofer, double pps = 3000) {
    Flow& requests = add_exchange(path, kFromB, pps, reflectors_);
    requests.spec.headers.payload_size = kForgedPayloadSize;
    return requests;
  }

  Flow& add_queries(const Path& path = kFromVictim, const Path& reply_path = kToVictim) {
    Flow& queries = add_exchange(path, reply_path, 200, servers_);
    queries.spec.payload_sizes = {{1, {20, 60}}};
    return queries;
  }

  Flow& add_queries_of_forged_length(const Path& path = kFromVictim,
                                     const Path& reply_path = kToVictim) {
    Flow& queries = add_queries(path, reply_path);
    queries.spec.payload_sizes.clear();
    queries.spec.headers.payload_size = kForgedPayloadSize;
    return queries;
  }

  void alert_victim() {
    run_for(1s);
    Alert alert = make_alert(victim_);
    alert.filter.vector = wire::VECTOR_UDP;
    id_ = submit_alert(alert).value().incident.id;
  }

  Names get_request_links() {
    Names links;
    for (const Rule& rule : get_rules()) {
      if (is_source_keyed(rule.match.filter)) links.insert(rule.match.link.value);
    }
    return links;
  }

  void expect_request_links_throughout(const Names& links, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_for(100ms);
      ASSERT_EQ(get_request_links(), links) << "after " << to_seconds(elapsed) << " s";
    }
  }

  wire::Reflection get_reflection(int index = 0) {
    const auto reflections = get_view(index).findings.reflections();
    EXPECT_EQ(reflections.size(), 1);
    return reflections.empty() ? wire::Reflection() : reflections[0];
  }

  void expect_proposal(const std::string& link, wire::RequestRisk risk) {
    const wire::Reflection reflection = get_reflection();
    ASSERT_THAT(get_links(reflection.entries()), testing::ElementsAre(link));
    EXPECT_EQ(reflection.entries(0).risk(), risk);
    EXPECT_EQ(reflection.entries(0).action(), wire::Reflection::ACTION_PROPOSED);
  }

  void expect_no_automatic_limit(wire::RequestRisk risk, const Path& path = kFromSpoofer) {
    add_forged_requests(path);
    alert_victim();
    expect_request_links_throughout({}, 12s);
    expect_proposal(path.front(), risk);
  }

  void override_requests(const std::string& link, LinkOverride::Mode mode,
                         std::optional<double> rate_pps = {}) {
    LinkOverride choice;
    if (rate_pps) choice.set_rate_pps(*rate_pps);
    choice.set_asn(get_asn(link.front()).value);
    choice.set_link(link);
    choice.set_mode(mode);
    choice.set_selects_requests(true);
    ASSERT_TRUE(wait_for_change([&](auto on_done) {
      get_service().set_link_override(id_, choice, "test", std::move(on_done));
    }));
  }

  std::vector<PrefixSettings> prefix_settings_ = {
      {.prefix = *parse_prefix("198.18.0.0/16"), .is_multihomed = false},
      {.prefix = *parse_prefix("2001:db8::/32"), .is_multihomed = false}};
  std::string victim_ = "198.18.0.1";
  std::string reflectors_ = "203.0.113.0/24";
  std::string servers_ = "192.0.2.0/30";
  uint16_t port_ = 53;
};

}  // namespace bifrost
