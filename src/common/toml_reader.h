// Reads the TOML files that users write. Every problem is reported as "FILE:LINE: cause", and a
// setting that no getter asked for is an error.
//
// Getters do not fail: they record the problem and return a placeholder. Read every setting, then
// call finish() before using any value:
//
//   BIFROST_ASSIGN(const TomlTable root, read_toml_file(path));
//   config.asn = root.get("asn", parse_asn);
//   config.max_rules = root.get_table("dataplane").get_integer("max_rules", 1, 100'000, 200);
//   BIFROST_TRY(root.finish());
//
// Keys match in any letter case and with '-' for '_'. A getter without a default value requires
// its setting.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/result.h"

namespace bifrost {

// A copyable handle that keeps its document alive.
class TomlTable {
  // A Parser is a function from std::string_view to Result<T>. It receives an integer as decimal
  // text.
  template <typename Parser>
  using Parsed = typename std::invoke_result_t<Parser, std::string_view>::value_type;

 public:
  bool contains(std::string_view key) const;

  std::string get_string(std::string_view key,
                         const std::optional<std::string>& default_value = {}) const;
  bool get_bool(std::string_view key, std::optional<bool> default_value = {}) const;
  int64_t get_integer(std::string_view key, int64_t min_value, int64_t max_value,
                      std::optional<int64_t> default_value = {}) const;
  double get_number(std::string_view key, double min_value, double max_value,
                    std::optional<double> default_value = {}) const;
  // Returns a string that passes validate_name().
  std::string get_name(std::string_view key,
                       const std::optional<std::string>& default_value = {}) const;
  // Returns the element of `choices` that the value equals, compared like keys.
  std::string get_choice(std::string_view key, const std::vector<std::string_view>& choices,
                         const std::optional<std::string>& default_value = {}) const;
  // Resolves a relative path against the directory of the file.
  std::filesystem::path get_path(std::string_view key,
                                 const std::optional<std::string>& default_value = {}) const;

  template <typename Parser>
  std::optional<Parsed<Parser>> get_optional(std::string_view key, Parser parse) const {
    std::optional<Parsed<Parser>> value;
    visit_text(key, [&](std::string_view text) -> Result<> {
      BIFROST_ASSIGN(value, parse(text));
      return {};
    });
    return value;
  }

  template <typename Parser>
  Parsed<Parser> get(std::string_view key, Parser parse) const {
    require_key(key);
    return get_optional(key, parse).value_or(Parsed<Parser>{});
  }

  // An absent setting is an empty list, and a single value is a list of one.
  template <typename Parser>
  std::vector<Parsed<Parser>> get_list(std::string_view key, Parser parse) const {
    std::vector<Parsed<Parser>> values;
    visit_list(key, [&](std::string_view text) -> Result<> {
      BIFROST_ASSIGN(auto value, parse(text));
      values.push_back(std::move(value));
      return {};
    });
    return values;
  }

  // An absent [key] is an empty table, and an absent [[key]] an empty list.
  TomlTable get_table(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;

  const std::filesystem::path& get_file_path() const;
  // Maps each dotted name of the whole document to its value as TOML. A list is one value.
  std::map<std::string, std::string> format_settings() const;

  void require_key(std::string_view key) const;
  // Records the caller's own validation error at the line of `key`, or of this table if `key` is
  // absent. Only the first error is reported, so checks may run on placeholders.
  void reject_value(std::string_view key, std::string_view cause) const;

  // Returns the first error or unknown setting of the whole document.
  Result<> finish() const;

 private:
  struct Scope;
  using TextVisitor = std::function<Result<>(std::string_view)>;

  friend Result<TomlTable> parse_toml(std::string_view text, const std::filesystem::path& path);
  explicit TomlTable(std::shared_ptr<const Scope> scope) : scope_(std::move(scope)) {}

  void visit_text(std::string_view key, const TextVisitor& visit) const;
  void visit_list(std::string_view key, const TextVisitor& visit) const;

  std::shared_ptr<const Scope> scope_;
};

// `path` is used for messages and relative paths.
Result<TomlTable> parse_toml(std::string_view text, const std::filesystem::path& path);
Result<TomlTable> read_toml_file(const std::filesystem::path& path);

// Returns `text` as a TOML string literal.
std::string quote_toml(std::string_view text);

}  // namespace bifrost
