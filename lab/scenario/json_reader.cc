#include "lab/scenario/json_reader.h"

#include "common/files.h"
#include "common/text.h"

namespace bifrost::lab {

Result<Json> parse_json(std::string_view text) {
  constexpr int kMaxDepth = 32;
  bool is_too_deep = false;
  const auto limit_depth = [&](int depth, Json::parse_event_t, Json&) {
    is_too_deep |= depth > kMaxDepth;
    return !is_too_deep;
  };
  try {
    Json document = Json::parse(text, limit_depth, true, /*ignore_comments=*/true);
    if (is_too_deep) return make_input_error("JSON nesting exceeds {} levels", kMaxDepth);
    return Result<Json>(tl::in_place, std::move(document));
  } catch (const Json::exception& error) {
    const std::string_view message = error.what();
    return make_input_error("{}", message.substr(message.find(' ') + 1));
  }
}

Result<Json> load_json(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string text, read_file(path));
  Result<Json> document = parse_json(text);
  if (!document) return make_input_error("{}: {}", path.string(), document.error().message);
  return document;
}

Result<std::string> parse_name(std::string_view text) {
  BIFROST_TRY(validate_name(text));
  return std::string(text);
}

Result<> JsonReader::get_result() {
  if (value_.is_object() && !known_keys_.empty()) {
    for (const auto& member : value_.items()) {
      if (known_keys_.contains(member.key())) continue;
      fail(fmt::format("unknown setting {}; expected one of {}", quote_text(member.key()),
                       fmt::join(known_keys_, ", ")));
    }
  }
  if (has_error()) return tl::unexpected(**error_);
  return {};
}

void JsonReader::fail(std::string_view message) {
  if (has_error()) return;
  *error_ = Error{.message = fmt::format("{}: {}", pointer_.empty() ? "/" : pointer_, message)};
}

void JsonReader::require(std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    if (find_member(key) == nullptr) fail(fmt::format("\"{}\" is required", key));
  }
}

void JsonReader::read_member(const char* key, const Visitor& visit) {
  if (const Json* member = find_member(key)) visit_child(*member, key, visit);
}

void JsonReader::read_array(const char* key, const Visitor& visit_element) {
  read_member(key, [&](JsonReader& array) {
    if (!array.value_.is_array()) return array.fail("expected an array");
    for (size_t index = 0; index < array.value_.size(); ++index) {
      array.visit_child(array.value_[index], std::to_string(index), visit_element);
    }
  });
}

void JsonReader::read_bool(const char* key, bool& target) {
  read_member(key, [&](JsonReader& member) {
    if (!member.value_.is_boolean()) return member.fail("expected true or false");
    target = member.value_.get<bool>();
  });
}

void JsonReader::read_prefixes(const char* key, std::vector<Prefix>& target) {
  read_array(key,
             [&](JsonReader& element) { element.parse_text(target.emplace_back(), parse_prefix); });
}

void JsonReader::read_object(const char* key, Json& target) {
  read_member(key, [&](JsonReader& member) {
    if (!member.value_.is_object()) return member.fail("expected an object");
    target = member.value_;
  });
}

std::string JsonReader::get_text() const {
  // dump() would keep the ".0" of 64512.0, which as text is another ASN in dotted notation.
  if (value_.is_number_float()) return fmt::format("{}", value_.get<double>());
  return value_.is_string() ? value_.get<std::string>() : value_.dump();
}

const Json* JsonReader::find_member(const char* key) {
  known_keys_.insert(key);
  if (!value_.is_object()) fail("expected an object");
  const auto member = value_.find(key);
  return member == value_.end() || member->is_null() ? nullptr : &*member;
}

void JsonReader::visit_child(const Json& value, std::string_view name, const Visitor& visit) {
  if (has_error()) return;
  JsonReader child(value);
  child.pointer_ = fmt::format("{}/{}", pointer_, name);
  child.error_ = error_;
  visit(child);
  std::ignore = child.get_result();  // The error is shared with this reader.
}

bool JsonReader::check_number(bool is_integer, double min, double max) {
  const double number = value_.is_number() ? value_.get<double>() : std::nan("");
  if (number >= min && number <= max && (!is_integer || number == std::floor(number))) return true;
  fail(fmt::format("expected {} from {} to {}", is_integer ? "an integer" : "a number", min, max));
  return false;
}

}  // namespace bifrost::lab
