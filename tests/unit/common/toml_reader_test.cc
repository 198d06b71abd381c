#include "common/toml_reader.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "common/address.h"
#include "common/identifiers.h"

namespace bifrost {
namespace {

// Returns the values read, or the error message.
std::string read_settings(std::string_view text) {
  const auto root = parse_toml(text, "etc/node.toml");
  if (!root) return root.error().message;
  std::string values = to_string(root->get("asn", parse_asn));
  const TomlTable policy = root->get_table("policy");
  values += fmt::format(" {} {} {} {} [{}]", policy.get_choice("mode", {"auto", "dry_run"}, "auto"),
                        policy.get_integer("max_rules", 1, 100, 10),
                        policy.get_number("rate_pps", 0, 9, 1.5),
                        policy.get_path("file", "a.txt").native(),
                        fmt::join(policy.get_list("prefixes", parse_prefix), " "));
  for (const TomlTable& link : root->get_tables("links")) values += " " + link.get_name("id");
  const Result<> result = root->finish();
  return result ? values : result.error().message;
}

TEST(TomlReaderTest, AppliesDefaults) {
  EXPECT_EQ(read_settings("asn = 1"), "AS1 auto 10 1.5 etc/a.txt []");
}

TEST(TomlReaderTest, AcceptsFileAsUsersTypeIt) {
  EXPECT_EQ(read_settings("\xef\xbb\xbf"
                          "ASN = 'as7'\r\n[Policy]\r\nMode = 'Dry-Run'\r\nmax-rules = '5'\r\n"
                          "rate_pps = 2\r\nfile = '/b'\r\nprefixes = '10.0.0.1'\r\n"
                          "[links]\r\nid = 0"),
            "AS7 dry_run 5 2 /b [10.0.0.1/32] 0");
}

TEST(TomlReaderTest, ReportsFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"asn = 1\nx = ", "2: invalid TOML"},
      {"\nasn = 1.10", "2: asn: expected a string in quotes"},
      {"asn = 1\nASN = 2", "2: asn: set twice"},
      {"\nans = 1", "1: asn: required setting is missing (line 2 has the unknown setting \"ans\")"},
      {"asn = 1\n[[links]]\nid = 'a'\nkind = 1", "4: unknown setting \"links.kind\""},
      {"asn = 1\n[[links]]\nid = 'a b'", "3: links.id: invalid name"},
      {"asn = 1\n\n[[links]]", "3: links.id: required setting is missing"},
      {"asn = 1\nlinks = [1]", "2: links: expected tables"},
      {"asn = 1\npolicy = 1", "2: policy: expected a table"},
      {"asn = 1\n[policy]\nmax_rules = 0",
       "3: policy.max_rules: expected an integer from 1 to 100"},
      {"asn = 1\n[policy]\nrate_pps = nan", "3: policy.rate_pps: expected a number"},
      {"asn = 1\n[policy]\nrate_pps = true", "3: policy.rate_pps: expected a number"},
      {"asn = 1\n[policy]\nmode = 'x'", "3: policy.mode: invalid value \"x\": expected one of"},
      {"asn = 1\n[policy]\nprefixes = [\n'::/0',\n'x']", "5: policy.prefixes: invalid"},
  };
  for (const auto& [text, expected_error] : cases) {
    EXPECT_THAT(read_settings(text), testing::StartsWith("etc/node.toml:" + expected_error));
  }
}

TEST(TomlReaderTest, RefusesDeepNesting) {
  std::string key = "a";
  for (int depth = 0; depth < 200'000; ++depth) key += ".a";
  for (const std::string& text : {key + " = 1", "[" + key + "]", "a = " + std::string(999, '[')}) {
    EXPECT_FALSE(parse_toml(text, "node.toml").has_value());
  }
}

TEST(TomlReaderTest, QuotedTextRoundTrips) {
  EXPECT_TRUE(rc::check([] {
    const auto text = *rc::gen::container<std::string>(rc::gen::inRange<char>(0, 127)) + "é";
    RC_ASSERT(parse_toml("text = " + quote_toml(text), "").value().get_string("text") == text);
  }));
}

TEST(TomlSizeTest, RefusesMillionsOfTablesOrEntriesButNotLargestRoster) {
  const auto parse_list = [](std::string_view entry, int count) {
    std::string text = "members = [";
    for (int index = 0; index < count; ++index) text.append(entry).append(",");
    return parse_toml(text + "]", "roster.toml");
  };
  EXPECT_EQ(parse_list("{}", 2'000'000).error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(parse_list("1", 4'000'000).error().code, ErrorCode::kTooLarge);
  EXPECT_TRUE(parse_list("\"198.18.0.0/24\"", 400'000));
}

}  // namespace
}  // namespace bifrost
