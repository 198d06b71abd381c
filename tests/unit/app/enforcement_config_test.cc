#include <gmock/gmock.h>

#include "app/enforcer_config.h"
#include "app/policy_config.h"
#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::HasSubstr;

Result<Policy> parse_policy(std::string_view text) {
  BIFROST_ASSIGN(const TomlTable table, parse_toml(text, "manager.toml"));
  Policy policy = read_policy(table);
  BIFROST_TRY(table.finish());
  return policy;
}

Result<EnforcerConfig> parse_data_plane(const std::string& text) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "enforcer.toml";
  BIFROST_TRY(write_file_atomically(path, R"(asn = 64512
name = "0"
listen = "127.0.0.1:7420"
data_directory = "data"
tls = {ca_file = "ca.crt", certificate_file = "node.crt", key_file = "node.key"}
[dataplane]
)" + text));
  return read_toml_file(path).and_then(read_enforcer_config);
}

template <typename T>
std::string get_error(const Result<T>& result) {
  return result ? "" : result.error().message;
}

TEST(PolicyConfigTest, RequesterInheritsTheDefaults) {
  const Policy policy = parse_policy(
                            "mode = 'Dry-Run'\r\nmin_rate_pps = 5\r\n"
                            "protected_destinations = ['198.18.0.53']\r\n"
                            "[[requesters]]\r\nasn = 'AS64513'\r\nmode = 'manual'\r\n")
                            .value();
  EXPECT_EQ(policy.get_requester_policy(Asn{1}).mode, wire::POLICY_MODE_DRY_RUN);
  EXPECT_EQ(policy.get_requester_policy(Asn{64513}).mode, wire::POLICY_MODE_MANUAL);
  EXPECT_EQ(policy.get_requester_policy(Asn{64513}).min_rate.pps, 5);
  EXPECT_EQ(policy.protected_destinations.at(0).length, 32);
}

TEST(PolicyConfigTest, ReportsTheLineOfAnError) {
  EXPECT_THAT(get_error(parse_policy("\nmin_rate_pps = 0")), HasSubstr("manager.toml:2"));
  EXPECT_THAT(get_error(parse_policy("mode = 'auto'")), HasSubstr("manager.toml:1"));
  EXPECT_THAT(get_error(parse_policy("[[requesters]]\nasn = 1\n[[requesters]]\nasn = 'as1'")),
              HasSubstr("manager.toml:4"));
}

TEST(EnforcerConfigTest, FlowSpecDefaultsToInternalSessionOnPort179) {
  const auto config = std::get<FlowSpecConfig>(
      parse_data_plane("type = 'FlowSpec'\nrouter_id = '192.0.2.9'\nrouters = [{address = '::1'}]")
          .value()
          .data_plane);
  EXPECT_EQ(config.routers.at(0).peer.address, (Endpoint{"::1", 179}));
  EXPECT_EQ(config.routers.at(0).peer.asn, Asn{64512});
  EXPECT_EQ(config.local_asn, Asn{64512});
}

TEST(EnforcerConfigTest, ReadsBgpPasswordAndKeepsAnExplicitHoldTime) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "password";
  const std::string text = fmt::format(
      "type = 'flowspec'\nrouter_id = '192.0.2.9'\nhold_time_s = 12\nmax_rules = 10\n"
      "routers = [{{address = '::1', password_file = '{}'}}]",
      path.string());
  EXPECT_THAT(get_error(parse_data_plane(text)), HasSubstr(".toml:11"));
  for (const std::string& content :
       {std::string("\n"), std::string("a\nb"), std::string(81, 'a')}) {
    ASSERT_TRUE(write_file_atomically(path, content));
    EXPECT_THAT(get_error(parse_data_plane(text)), HasSubstr("one line of 1 to 80 bytes"));
  }
  ASSERT_TRUE(write_file_atomically(path, "\xEF\xBB\xBFtwo Words\r\n"));
  const auto config = std::get<FlowSpecConfig>(parse_data_plane(text).value().data_plane);
  EXPECT_EQ(config.routers.at(0).peer.tcp.md5_password, "two Words");
  EXPECT_EQ(config.timers.max_hold_time, 12s);
  EXPECT_EQ(config.timers.get_max_retention(), 12s);  // No room for graceful restart.
  EXPECT_EQ(config.routes.max_route_count, 10);
}

TEST(EnforcerConfigTest, RejectsScopesAndReflectorsThatWouldBreakAPromise) {
  const auto get_flowspec_error = [](const std::string& router, const std::string& settings) {
    return get_error(parse_data_plane(fmt::format(
        "type = 'flowspec'\nrouter_id = '192.0.2.9'\nrouters = [{{address = '::1'{}}}]\n{}", router,
        settings)));
  };
  const auto format_scopes = [](const char* first, const char* second) {
    return fmt::format("scopes = [{{name = 'a', links = 'x'{}}}, {{name = 'b'{}}}]", first, second);
  };
  const std::string reflector = ", reflector = true, client_retention_s = 48";
  const std::string plain_scopes = format_scopes("", ", links = 'y'");
  EXPECT_EQ(get_flowspec_error(reflector, ""), "");
  EXPECT_EQ(get_flowspec_error(", scopes = 'a'}, {address = '::2', scopes = 'b'", plain_scopes),
            "");
  EXPECT_EQ(get_flowspec_error(reflector, format_scopes(", communities = '1:1'",
                                                        ", links = 'y', route_targets = '1:2'")),
            "");
  for (const auto& [router, settings, expected] : std::vector<std::array<std::string, 3>>{
           {", reflector = true", "", "client_retention_s"},
           {", client_retention_s = 9", "", "only with reflector"},
           {", reflector = true, client_retention_s = 90", "", "by 42 s in all"},
           {reflector, plain_scopes, "cannot recognize scope a"},
           {"", plain_scopes, "cannot recognize scope a"},
           {reflector, format_scopes(", communities = '1:1'", ", links = 'y', communities = '1:1'"),
            "cannot recognize scope a"},
           {reflector,
            format_scopes(", route_targets = ['1:1', '1:2']",
                          ", links = 'y', route_targets = '1:2'"),
            "cannot recognize scope b"},
           {reflector,
            format_scopes(", communities = '1:1'", ", links = 'y', communities = '1:2'") +
                "\ncommunities = '1:2'",
            "cannot recognize scope b"},
           {"", "redirects = [{link = 's', next_hops = '0.0.0.0'}]", "0.0.0.0 is no unicast"},
           {"", "redirects = [{link = 's', next_hops = '::'}]", ":: is no unicast"},
           {"", "redirects = [{link = 's', next_hops = '224.0.0.1'}]", "is no unicast"},
           {", scopes = 'a'", plain_scopes, "no router has the scope b"},
           {", scopes = 'c'", plain_scopes, "has no scope c"},
           {"", format_scopes("", ", links = 'x'"), "link x is in two scopes"},
           {"", format_scopes("", ""), "at least one link"},
           {"", format_scopes("", ", links = 'y', interface_set = '1:1'"), "every scope or none"},
           {"", format_scopes(", interface_set = '1:1'", ", links = 'y', interface_set = 'AS1:1'"),
            "same interface_set"},
           {"", "communities = ['65535:6']", "up to 65534"},
           {"", "redirects = [{link = 's'}]", "either route_target or next_hops"},
           {"", "redirects = [{link = 's', next_hops = ['::1', '::2']}]", "at most one address"},
           {"", plain_scopes + "\nredirects = [{link = 'a', route_target = '1:1'}]",
            "scope's link or name"}}) {
    EXPECT_THAT(get_flowspec_error(router, settings),
                testing::AllOf(HasSubstr("enforcer.toml:"), HasSubstr(expected)));
  }
}

TEST(EnforcerConfigTest, RejectsIncompleteAndUnsafeSettings) {
  const std::string flowspec = "type = 'flowspec'\nrouter_id = '192.0.2.9'\n";
  EXPECT_THAT(get_error(parse_data_plane(flowspec + "hold_time_s = 0")), HasSubstr(".toml:9"));
  EXPECT_THAT(get_error(parse_data_plane(flowspec)), HasSubstr("at least one router"));
  EXPECT_THAT(get_error(parse_data_plane("type = 'nftables'")), HasSubstr("links"));
  EXPECT_THAT(get_error(parse_data_plane("type = 'socket'")), HasSubstr("address"));
}

TEST(EnforcerConfigTest, SocketDataPlaneBeyondLoopbackNeedsOptIn) {
  const std::string remote = "type = 'socket'\naddress = '192.0.2.1:7430'\n";
  EXPECT_THAT(get_error(parse_data_plane(remote)), HasSubstr("allow_plaintext"));
  EXPECT_EQ(get_error(parse_data_plane(remote + "allow_plaintext = true")), "");
  EXPECT_EQ(get_error(parse_data_plane("type = 'socket'\naddress = '[::1]:7430'")), "");
}

}  // namespace
}  // namespace bifrost
