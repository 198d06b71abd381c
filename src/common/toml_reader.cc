#include "common/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <sstream>
#include <unordered_set>

#include "common/files.h"
#include "common/identifiers.h"
#include "common/text.h"

namespace bifrost {
namespace {

struct Problem {
  uint32_t line = 1;
  std::string cause;
};

struct Document {
  std::filesystem::path path;
  toml::table root;
  std::unordered_set<const toml::node*> known_settings;
  std::optional<Problem> first_problem;
  // Set when first_problem is a missing setting, which may be a misspelled one of this table.
  const toml::table* incomplete_table = nullptr;
};

bool is_same_key(std::string_view left, std::string_view right) {
  const auto normalize = [](unsigned char character) {
    return character == '-' ? '_' : std::tolower(character);
  };
  return std::ranges::equal(left, right, {}, normalize, normalize);
}

uint32_t get_line(const toml::node& node) {
  return std::max(node.source().begin.line, 1U);
}

void collect_unknown_settings(const Document& document, const toml::node& node,
                              const std::string& prefix, std::vector<Problem>& problems) {
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) {
      collect_unknown_settings(document, element, prefix, problems);
    }
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) {
      const std::string name = prefix + std::string(key.str());
      if (document.known_settings.contains(&value)) {
        collect_unknown_settings(document, value, name + ".", problems);
      } else {
        problems.push_back({get_line(value), "unknown setting " + quote_text(name)});
      }
    }
  }
}

std::optional<Problem> find_unknown_setting(const Document& document, const toml::table& table) {
  std::vector<Problem> problems;
  collect_unknown_settings(document, table, "", problems);
  if (problems.empty()) return std::nullopt;
  return std::ranges::min(problems, {}, &Problem::line);
}

void collect_settings(const toml::table& table, const std::string& prefix,
                      std::map<std::string, std::string>& settings) {
  for (const auto& [key, value] : table) {
    const std::string name = prefix + normalize_text(key.str());
    if (const toml::table* inner = value.as_table()) {
      collect_settings(*inner, name + ".", settings);
    } else {
      std::ostringstream text;
      text << toml::node_view(value);
      settings[name] = text.str();
    }
  }
}

Result<std::string> get_text(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  // A float is not converted: the ASN 1.10 would become 1.1.
  return make_input_error("expected a string in quotes");
}

// Templating tools often put numbers in quotes.
template <typename T>
std::optional<T> get_numeric_value(const toml::node& node) {
  if (!node.is_string()) return node.is_number() ? node.value<T>() : std::nullopt;
  const std::string_view text = node.as_string()->get();
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

// Returns the index of the last character of the string literal that starts at `index`.
size_t find_string_end(std::string_view text, size_t index) {
  const char quote = text[index];
  const bool is_multiline = text.substr(index, 3) == std::string(3, quote);
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (index += delimiter.size(); index < text.size(); ++index) {
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text[index] == quote && text.substr(index).starts_with(delimiter)) {
      return std::min(text.find_first_not_of(quote, index), text.size()) - 1;
    }
  }
  return text.size();
}

// toml++ limits the nesting of values, but overflows the stack on a long dotted key. It takes
// hundreds of bytes for each table, so the size of a file does not bound its memory either.
Result<> check_structure_size(std::string_view text, const std::filesystem::path& path) {
  constexpr int kMaxDotCount = 256;
  constexpr int kMaxSettingCount = 200'000;  // A roster has about 22 per member.
  constexpr int kMaxListEntryCount = 500'000;
  int setting_count = 0;
  int list_entry_count = 0;
  int dot_count = 0;
  int bracket_depth = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') index = find_string_end(text, index);
    if (character == '#') index = std::min(text.find('\n', index), text.size()) - 1;
    if (character == '[') ++bracket_depth;
    if (character == ']') --bracket_depth;
    if (character == '\n' && bracket_depth == 0) dot_count = 0;
    if (std::string_view("{[=.").find(character) != text.npos) ++setting_count;
    if (character == ',') ++list_entry_count;
    if (setting_count > kMaxSettingCount || list_entry_count > kMaxListEntryCount) {
      return make_error(ErrorCode::kTooLarge,
                        "{}: more than {} settings and tables, or {} list entries", path.native(),
                        kMaxSettingCount, kMaxListEntryCount);
    }
    if (character == '.' && ++dot_count > kMaxDotCount) {
      return make_input_error("{}:{}: a setting has more than {} dots outside quotes",
                              path.native(), std::ranges::count(text.substr(0, index), '\n') + 1,
                              kMaxDotCount);
    }
  }
  return {};
}

}  // namespace

struct TomlTable::Scope {
  std::shared_ptr<Document> document;
  const toml::table* table = nullptr;  // Null for an absent table.
  std::string prefix;                  // Such as "api.tokens.".
  uint32_t line = 1;

  void report_problem(uint32_t problem_line, std::string_view key, std::string_view cause) const {
    if (document->first_problem) return;
    document->first_problem = {problem_line, fmt::format("{}{}: {}", prefix, key, cause)};
  }

  void report_missing(std::string_view key) const {
    if (!document->first_problem) document->incomplete_table = table ? table : &document->root;
    report_problem(line, key, "required setting is missing");
  }

  const toml::node* find_node(std::string_view key, bool is_required = false) const {
    const toml::node* node = nullptr;
    if (table != nullptr) {
      for (const auto& [name, value] : *table) {
        if (!is_same_key(name.str(), key)) continue;
        if (node) report_problem(std::max(get_line(value), get_line(*node)), key, "set twice");
        document->known_settings.insert(&value);
        node = &value;
      }
    }
    if (node == nullptr && is_required) report_missing(key);
    return node;
  }

  void visit_node(const toml::node& node, std::string_view key, const TextVisitor& visit) const {
    const Result<> result = get_text(node).and_then(visit);
    if (!result) report_problem(get_line(node), key, result.error().message);
  }

  // `convert` is a function from toml::node to Result<T>.
  template <typename T, typename Converter>
  T get_value(std::string_view key, const std::optional<T>& default_value, const T& placeholder,
              Converter convert) const {
    if (const toml::node* node = find_node(key, !default_value.has_value())) {
      const Result<T> value = convert(*node);
      if (value) return *value;
      report_problem(get_line(*node), key, value.error().message);
    }
    return default_value.value_or(placeholder);
  }

  TomlTable make_child(std::string_view key, const toml::node* node) const {
    return TomlTable(std::make_shared<const Scope>(
        Scope{document, node ? node->as_table() : nullptr, fmt::format("{}{}.", prefix, key),
              node ? get_line(*node) : line}));
  }
};

bool TomlTable::contains(std::string_view key) const {
  return scope_->table != nullptr &&
         std::any_of(scope_->table->begin(), scope_->table->end(),
                     [&](const auto& entry) { return is_same_key(entry.first.str(), key); });
}

std::string TomlTable::get_string(std::string_view key,
                                  const std::optional<std::string>& default_value) const {
  return scope_->get_value(key, default_value, {}, get_text);
}

bool TomlTable::get_bool(std::string_view key, std::optional<bool> default_value) const {
  return scope_->get_value(key, default_value, false, [](const toml::node& node) -> Result<bool> {
    if (const auto* value = node.as_boolean()) return value->get();
    return make_input_error("expected true or false, without quotes");
  });
}

int64_t TomlTable::get_integer(std::string_view key, int64_t min_value, int64_t max_value,
                               std::optional<int64_t> default_value) const {
  const auto convert = [&](const toml::node& node) -> Result<int64_t> {
    const auto value = node.is_floating_point() ? std::nullopt : get_numeric_value<int64_t>(node);
    if (value && *value >= min_value && *value <= max_value) return *value;
    return make_input_error("expected an integer from {} to {}", min_value, max_value);
  };
  return scope_->get_value(key, default_value, min_value, convert);
}

double TomlTable::get_number(std::string_view key, double min_value, double max_value,
                             std::optional<double> default_value) const {
  const auto convert = [&](const toml::node& node) -> Result<double> {
    const auto value = get_numeric_value<double>(node);
    if (value && *value >= min_value && *value <= max_value) return *value;
    return make_input_error("expected a number from {} to {}", min_value, max_value);
  };
  return scope_->get_value(key, default_value, min_value, convert);
}

std::string TomlTable::get_name(std::string_view key,
                                const std::optional<std::string>& default_value) const {
  const auto convert = [](const toml::node& node) -> Result<std::string> {
    BIFROST_ASSIGN(std::string name, get_text(node));
    BIFROST_TRY(validate_name(name));
    return name;
  };
  return scope_->get_value(key, default_value, {}, convert);
}

std::string TomlTable::get_choice(std::string_view key,
                                  const std::vector<std::string_view>& choices,
                                  const std::optional<std::string>& default_value) const {
  const auto convert = [&](const toml::node& node) -> Result<std::string> {
    BIFROST_ASSIGN(const std::string text, get_text(node));
    for (const std::string_view choice : choices) {
      if (is_same_key(normalize_text(text), choice)) return std::string(choice);
    }
    return make_input_error("invalid value {}: expected one of {}", quote_text(text),
                            fmt::join(choices, ", "));
  };
  return scope_->get_value(key, default_value, {}, convert);
}

std::filesystem::path TomlTable::get_path(std::string_view key,
                                          const std::optional<std::string>& default_value) const {
  const std::string text = get_string(key, default_value);
  if (text.empty() || text.find('\0') != std::string::npos) reject_value(key, "expected a path");
  return scope_->document->path.parent_path() / text;
}

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::node* node = scope_->find_node(key);
  if (node != nullptr && !node->is_table()) {
    reject_value(key, fmt::format("expected a table, written [{}{}]", scope_->prefix, key));
  }
  return scope_->make_child(key, node);
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  const toml::node* node = scope_->find_node(key);
  if (node == nullptr) return {};
  if (node->is_table()) return {scope_->make_child(key, node)};
  if (!node->is_array() || (!node->as_array()->empty() && !node->is_array_of_tables())) {
    reject_value(key, fmt::format("expected tables, each written [[{}{}]]", scope_->prefix, key));
    return {};
  }
  std::vector<TomlTable> tables;
  for (const toml::node& element : *node->as_array()) {
    tables.push_back(scope_->make_child(key, &element));
  }
  return tables;
}

const std::filesystem::path& TomlTable::get_file_path() const {
  return scope_->document->path;
}

std::map<std::string, std::string> TomlTable::format_settings() const {
  std::map<std::string, std::string> settings;
  collect_settings(scope_->document->root, "", settings);
  return settings;
}

void TomlTable::require_key(std::string_view key) const {
  if (!contains(key)) scope_->report_missing(key);
}

void TomlTable::reject_value(std::string_view key, std::string_view cause) const {
  const toml::node* node = scope_->find_node(key);
  scope_->report_problem(node ? get_line(*node) : scope_->line, key, cause);
}

Result<> TomlTable::finish() const {
  const Document& document = *scope_->document;
  std::optional<Problem> problem = document.first_problem;
  if (!problem) problem = find_unknown_setting(document, document.root);
  if (!problem) return {};
  if (document.incomplete_table != nullptr) {
    if (const auto unknown = find_unknown_setting(document, *document.incomplete_table)) {
      problem->cause += fmt::format(" (line {} has the {})", unknown->line, unknown->cause);
    }
  }
  return make_input_error("{}:{}: {}", document.path.native(), problem->line, problem->cause);
}

void TomlTable::visit_text(std::string_view key, const TextVisitor& visit) const {
  if (const toml::node* node = scope_->find_node(key)) scope_->visit_node(*node, key, visit);
}

void TomlTable::visit_list(std::string_view key, const TextVisitor& visit) const {
  const toml::node* node = scope_->find_node(key);
  if (node == nullptr) return;
  if (!node->is_array()) return scope_->visit_node(*node, key, visit);
  for (const toml::node& element : *node->as_array()) scope_->visit_node(element, key, visit);
}

Result<TomlTable> parse_toml(std::string_view text, const std::filesystem::path& path) {
  BIFROST_TRY(check_structure_size(text, path));
  const auto document = std::make_shared<Document>();
  document->path = path;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_input_error("{}:{}: invalid TOML: {}", path.native(), error.source().begin.line,
                            error.description());
  }
  return TomlTable(
      std::make_shared<const TomlTable::Scope>(TomlTable::Scope{document, &document->root}));
}

Result<TomlTable> read_toml_file(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string text, read_file(path));
  return parse_toml(text, path);
}

std::string quote_toml(std::string_view text) {
  const toml::value<std::string> value(text);
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

}  // namespace bifrost
