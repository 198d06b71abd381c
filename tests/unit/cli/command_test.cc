#include "common/command.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

// Returns nullopt for a usage error.
template <typename T>
std::optional<T> parse_option(const std::string& text) {
  CLI::App app;
  T value{};
  app.add_subcommand("outer")
      ->add_subcommand("inner")
      ->add_option("--value", value)
      ->delimiter(',');
  std::array<std::string, 4> words = {"program", "outer", "inner", "--value=" + text};
  std::array<char*, 4> arguments{};
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  if (run_command_line(app, arguments.size(), arguments.data()) != 0) return std::nullopt;
  return value;
}

TEST(CommandTest, ReadsNumbersAsDecimal) {
  EXPECT_EQ(parse_option<uint16_t>("053"), 53);
  EXPECT_EQ(parse_option<int>("-080"), -80);
  EXPECT_EQ(parse_option<std::optional<int>>(" +010 ").value(), 10);
  EXPECT_EQ(parse_option<double>("01.5E3"), 1500);
  EXPECT_EQ(parse_option<std::vector<uint64_t>>("010,09"), (std::vector<uint64_t>{10, 9}));
  EXPECT_EQ(parse_option<std::string>("053"), "053");
}

TEST(CommandTest, RefusesAmbiguousNumbers) {
  for (const char* text : {"0x35", "5k", "1_000", "1.5", "-1", "+-1", "18446744073709551616"}) {
    EXPECT_EQ(parse_option<uint64_t>(text), std::nullopt) << text;
  }
  for (const char* text : {"0x35", "5k", "nan", "inf", "1e999"}) {
    EXPECT_EQ(parse_option<double>(text), std::nullopt) << text;
  }
  EXPECT_EQ(parse_option<uint16_t>("65536"), std::nullopt);
}

}  // namespace
}  // namespace bifrost
