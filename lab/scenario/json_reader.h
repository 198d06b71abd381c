// Strict, typed access to a JSON document that a user wrote. The first error is kept and later
// reads do nothing harmful, so a parser reads every field and checks get_result() once.
#pragma once

#include <cmath>
#include <functional>
#include <limits>
#include <memory>
#include <set>

#include "lab/scenario/scenario.h"

namespace bifrost::lab {

// Accepts comments and a byte order mark. A syntax error names its line.
Result<Json> parse_json(std::string_view text);
Result<Json> load_json(const std::filesystem::path& path);

class JsonReader {
 public:
  using Visitor = std::function<void(JsonReader&)>;

  explicit JsonReader(const Json& document) : value_(document) {}

  // Reports a member of this object that was never read as an unknown setting.
  Result<> get_result();
  bool has_error() const { return error_->has_value(); }
  void fail(std::string_view message);
  void require(std::initializer_list<const char*> keys);
  const Json& get_value() const { return value_; }

  // A member that is absent or null is not visited and leaves `target` unchanged.
  void read_member(const char* key, const Visitor& visit);
  void read_array(const char* key, const Visitor& visit_element);
  void read_bool(const char* key, bool& target);
  void read_prefixes(const char* key, std::vector<Prefix>& target);
  // Copies an object without checking its members.
  void read_object(const char* key, Json& target);

  template <typename Number>
  void read_number(const char* key, Number& target, double min, double max) {
    read_member(key, [&](JsonReader& member) {
      if (member.check_number(std::is_integral_v<Number>, min, max)) {
        target = member.value_.get<Number>();
      }
    });
  }

  template <typename Number>
  void read_number(const char* key, std::optional<Number>& target, double min, double max) {
    if (find_member(key) != nullptr) read_number(key, target.emplace(), min, max);
  }

  // `parse` maps the text of a string or a number to a Result.
  template <typename Target, typename Parser>
  void read_text(const char* key, Target& target, Parser parse) {
    read_member(key, [&](JsonReader& member) { member.parse_text(target, parse); });
  }

  template <typename Target, typename Parser>
  void parse_text(Target& target, Parser parse) {
    if (!value_.is_string() && !value_.is_number()) return fail("expected a string");
    auto parsed = parse(get_text());
    if (!parsed) return fail(parsed.error().message);
    target = std::move(*parsed);
  }

 private:
  std::string get_text() const;
  const Json* find_member(const char* key);
  void visit_child(const Json& value, std::string_view name, const Visitor& visit);
  bool check_number(bool is_integer, double min, double max);

  const Json& value_;
  std::string pointer_;
  std::set<std::string, std::less<>> known_keys_;
  std::shared_ptr<std::optional<Error>> error_ = std::make_shared<std::optional<Error>>();
};

Result<std::string> parse_name(std::string_view text);

}  // namespace bifrost::lab
