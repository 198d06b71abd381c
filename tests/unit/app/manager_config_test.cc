#include "app/manager_config.h"

#include <gmock/gmock.h>

#include "common/files.h"

namespace bifrost {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// The base file has 24 lines and ends inside its only [[links]] entry.
Result<ManagerConfig> parse_with_suffix(const std::string& suffix) {
  const auto base = read_file("tests/fuzz/app/daemon_config_corpus/manager.toml");
  return parse_toml(base.value() + suffix, "manager.toml").and_then(parse_manager_config);
}

std::string get_error_message(const std::string& suffix) {
  const auto config = parse_with_suffix(suffix);
  return config ? "" : config.error().message;
}

TEST(ManagerConfigTest, LinkDefaultsToOnlyEnforcer) {
  const ManagerConfig config = parse_with_suffix("").value();
  EXPECT_EQ(config.links.at(0).enforcer_name, "edge");
  EXPECT_EQ(config.own_nodes.at({Asn{64512}, Role::kProbe, "a-b"}).port, 7410);
  EXPECT_EQ(parse_with_suffix("enforcer = ''").value().links.at(0).enforcer_name, "");
}

TEST(ManagerConfigTest, LinkMustChooseAmongSeveralEnforcers) {
  EXPECT_THAT(get_error_message("[[enforcers]]\nname = 'core'\naddress = '127.0.0.1:1'"),
              HasSubstr("enforcer"));
  EXPECT_THAT(get_error_message("enforcer = 'core'"),
              AllOf(HasSubstr("manager.toml:25"), HasSubstr("[[enforcers]]")));
}

TEST(ManagerConfigTest, RejectsInconsistentLinks) {
  EXPECT_THAT(get_error_message("[[links]]\nid = 'a-b'\nkind = 'customer'"),
              HasSubstr("listed twice"));
  EXPECT_THAT(get_error_message("[[links]]\nid = 'c'\nkind = 'member'"), HasSubstr("peer_asn"));
  EXPECT_THAT(get_error_message("[[links]]\nid = 'c'\nkind = 'external'\ncircuit_id = 'east'"),
              HasSubstr("has a circuit_id"));
  const std::string circuit = "[[links]]\nkind = 'member'\npeer_asn = 7\n";
  EXPECT_THAT(get_error_message(circuit + "id = 'c'\ncircuit_id = 'east'\n" + circuit +
                                "id = 'd'\ncircuit_id = 'EAST'"),
              HasSubstr("the same circuit_id"));
  EXPECT_THAT(get_error_message("[[links]]\nid = 'c'\nkind = 'scrubber'\npeer_asn = 1"),
              HasSubstr("manager.toml:28"));
}

TEST(ManagerConfigTest, MapsAnExportersInterfacesToLinks) {
  const std::string link = "[[links]]\nkind = 'external'\nexporter = '192.0.2.1'\n";
  const auto config =
      parse_with_suffix(link + "id = 'c'\nifindexes = [5, 6]\n" +
                        "[[flows.exporters]]\naddress = '192.0.2.1'\nsampling_rate = 64")
          .value();
  const ExporterConfig& exporter = config.flows.exporters.at(*parse_address("192.0.2.1"));
  EXPECT_EQ(exporter.links.at(6), LinkId{"c"});
  EXPECT_EQ(exporter.sampling_rate, 64);
  EXPECT_TRUE(config.links.at(1).is_sampled);
  EXPECT_EQ(config.flows.listen.at(0).port, 6343);
  EXPECT_EQ(config.policy.defaults.sampled_link_mode, wire::POLICY_MODE_MANUAL);
  EXPECT_THAT(parse_with_suffix("")->flows.listen, testing::IsEmpty());

  EXPECT_THAT(
      get_error_message(link + "id = 'c'\nifindexes = 5\n" + link + "id = 'd'\nifindexes = 5"),
      HasSubstr("ifIndex 5 of 192.0.2.1 belongs to link c"));
  EXPECT_THAT(get_error_message(link + "id = 'c'"), HasSubstr("list the interfaces"));
  EXPECT_THAT(get_error_message(link + "id = 'c'\nifindexes = 0"), HasSubstr("is not an ifIndex"));
  EXPECT_THAT(get_error_message("[flows]\nlisten = []"), HasSubstr("at least one HOST:PORT"));
  EXPECT_THAT(get_error_message(link + "id = 'c'\nifindexes = 5\n[[flows.exporters]]\naddress = "
                                       "'192.0.2.1'\nignored_ifindexes = 5"),
              HasSubstr("also in ignored_ifindexes"));
  EXPECT_THAT(get_error_message("exporter = '192.0.2.1'\nifindexes = 5"),
              HasSubstr("a probe or an exporter"));
}

TEST(ManagerConfigTest, RejectsFlowPortsThatCannotAllBeBound) {
  const auto get_flow_error = [](const std::string& endpoints) {
    return get_error_message(fmt::format("[flows]\nlisten = [{}]\n", endpoints));
  };
  EXPECT_EQ(get_flow_error("'127.0.0.1:6343', '127.0.0.2:6343', '0.0.0.0:2055', '[::1]:2055'"), "");
  EXPECT_EQ(get_flow_error("'127.0.0.2:7400'"), "");
  for (const char* endpoints : {"'0.0.0.0:6343', '127.0.0.1:6343'", "'0.0.0.0:6343', '[::]:6343'",
                                "'[::1]:6343', '[0::1]:6343'", "'0.0.0.0:7400'"}) {
    EXPECT_THAT(get_flow_error(endpoints),
                AllOf(HasSubstr("manager.toml:26"), HasSubstr("the same UDP port")));
  }
  const std::string sflow = "[sflow]\nagents = '192.0.2.1'\nlisten = ";
  EXPECT_EQ(get_error_message("[flows]\nlisten = '0.0.0.0:6343'\n" + sflow + "'0.0.0.0:6343'"), "");
  EXPECT_THAT(get_error_message("[flows]\nlisten = '0.0.0.0:6343'\n" + sflow + "'127.0.0.1:6343'"),
              HasSubstr("the same UDP port"));
  EXPECT_THAT(get_error_message(sflow + "'127.0.0.1:7400'"), HasSubstr("the same UDP port"));
}

TEST(ManagerConfigTest, ReadsPrefixSettings) {
  const std::string entry = "[[prefixes]]\nprefix = '198.18.0.0/24'\n";
  const std::string sources = "never_limit_sources = ['192.0.2.9', '2001:db8::1', '192.0.2.0/24']";
  const auto settings = parse_with_suffix(entry + "capacity_pps = 500\n" + sources)->prefixes.at(0);
  EXPECT_EQ(settings.capacity, PacketRate{500});
  EXPECT_EQ(settings.exempt_sources, std::vector{*parse_prefix("192.0.2.0/24")});

  EXPECT_THAT(get_error_message(entry + entry), HasSubstr("listed twice"));
  EXPECT_THAT(get_error_message(entry + "capacity_pps = 0"), HasSubstr("capacity_pps"));
  std::string long_list = "never_limit_sources = [";
  for (int host = 0; host < 17; ++host) long_list += fmt::format("'192.0.2.{}',", host);
  EXPECT_THAT(get_error_message(entry + long_list + "]"), HasSubstr("the limit is 16"));
}

TEST(ManagerConfigTest, ResolvesModeAndVerdictPolicyByPrefix) {
  const std::string entry = "[[prefixes]]\nprefix = '198.18.0.0/22'\n";
  const auto config = parse_with_suffix(
      entry + "verdict_policy = 'Gated'\n[[prefixes]]\nprefix = '198.18.0.1'\nmode = 'observe'\n");
  const auto resolve_settings = [&](std::string_view destination) {
    return resolve_prefix_settings(config->prefixes, *parse_prefix(destination));
  };
  EXPECT_EQ(resolve_settings("198.18.0.1").mode, wire::REQUESTER_MODE_OBSERVE);
  EXPECT_EQ(resolve_settings("198.18.0.1").verdict_policy, wire::VERDICT_POLICY_GATED);
  EXPECT_EQ(resolve_settings("198.18.0.2").mode, std::nullopt);
  // A rule for the prefix would limit the observed host too.
  EXPECT_EQ(resolve_settings("198.18.0.0/24").mode, wire::REQUESTER_MODE_MANUAL);
  EXPECT_THAT(get_error_message(entry + "mode = 'auto'"), HasSubstr("automatic, manual, observe"));
}

TEST(ManagerConfigTest, ScrubberNeedsItsLinkAndACapacity) {
  const auto format_settings = [](const char* link, const char* scrubber) {
    return fmt::format(
        "[[links]]\nid = 'dirty'\n{}\n"
        "[[prefixes]]\nprefix = '198.18.0.0/24'\nscrubber = {{link = 'dirty'{}}}\n",
        link, scrubber);
  };
  const char* link = "kind = 'scrubber'";
  const auto config = parse_with_suffix(format_settings(link, ", capacity_bps = 2e9"));
  EXPECT_EQ(resolve_prefix_settings(config.value().prefixes, *parse_prefix("198.18.0.1")).scrubber,
            (ScrubberSettings{{"dirty"}, {}, BitRate{2e9}}));
  // An aggregate for this prefix would end its hosts' redirects.
  EXPECT_FALSE(has_uniform_scrubber(config->prefixes, *parse_prefix("198.18.0.0/23")));
  EXPECT_THAT(get_error_message(format_settings(link, "")), HasSubstr("needs capacity_bps"));
  for (const char* other : {"kind = 'scrubber'\nenforcer = ''", "kind = 'customer'"}) {
    EXPECT_THAT(get_error_message(format_settings(other, ", capacity_pps = 1")),
                HasSubstr("and an enforcer"));
  }
}

TEST(ManagerConfigTest, EmptyExemptionListOverridesShorterPrefix) {
  const auto config = parse_with_suffix(
      "[[prefixes]]\nprefix = '198.18.0.0/24'\nnever_limit_sources = ['192.0.2.0/24']\n"
      "[[prefixes]]\nprefix = '198.18.0.1/32'\nnever_limit_sources = []\n"
      "[[prefixes]]\nprefix = '198.18.0.2/32'\ncapacity_pps = 500\n");
  const auto count_exemptions = [&](std::string_view destination) {
    return resolve_prefix_settings(config->prefixes, *parse_prefix(destination))
        .exempt_sources.size();
  };
  EXPECT_EQ(count_exemptions("198.18.0.1/32"), 0);
  EXPECT_EQ(count_exemptions("198.18.0.2/32"), 1);
}

TEST(ManagerConfigTest, LinkNamesTheProbesOfItsLag) {
  const std::string link = R"(
[[probes]]
name = "first"
address = "127.0.0.1:1"
[[probes]]
name = "second"
address = "127.0.0.1:2"
[[links]]
id = "lag"
kind = "customer"
)";
  const ManagerConfig config = parse_with_suffix(link + "probes = ['first', 'second']").value();
  EXPECT_THAT(config.links.at(1).list_probe_names(), testing::ElementsAre("first", "second"));
  EXPECT_EQ(config.own_nodes.at({Asn{64512}, Role::kProbe, "second"}).port, 2);
  EXPECT_FALSE(config.own_nodes.contains({Asn{64512}, Role::kProbe, "lag"}));
  EXPECT_THAT(get_error_message(link + "probes = ['first', 'first']"), HasSubstr("distinct"));
  EXPECT_THAT(get_error_message(link + "probes = 'third'"), HasSubstr("no [[probes]] entry"));
  EXPECT_THAT(get_error_message(link + "probes = 'first'\nprobe = '127.0.0.1:3'"),
              HasSubstr("either probe or probes"));
}

}  // namespace
}  // namespace bifrost
