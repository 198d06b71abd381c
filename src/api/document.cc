#include "api/document.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace bifrost {
namespace {

namespace utf = boost::locale::utf;

bool is_printable(utf::code_point code) {
  const bool is_control = code < 0x20 || (code >= 0x7F && code < 0xA0);
  const bool changes_layout =
      (code >= 0x2028 && code <= 0x202E) || (code >= 0x2066 && code <= 0x2069);
  return utf::is_valid_codepoint(code) && !is_control && !changes_layout;
}

bool is_empty(const Section& section) {
  return section.paragraph.empty() && section.properties.empty() && section.rows.empty() &&
         section.preformatted_lines.empty();
}

size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

std::string align_columns(std::vector<TableRow> rows, std::string_view indent) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = sanitize_text(row[column]);
      widths[column] = std::max(widths[column], count_code_points(row[column]));
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    text += indent;
    for (size_t column = 0; column < row.size(); ++column) {
      text.append(row[column]).append(widths[column] + 2 - count_code_points(row[column]), ' ');
    }
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  }
  return text;
}

std::string escape_markdown(std::string_view raw_text) {
  const std::string text = sanitize_text(raw_text);
  const auto is_word_character = [&](size_t index) {
    return index < text.size() && std::isalnum(static_cast<unsigned char>(text[index]));
  };
  std::string escaped;
  for (size_t index = 0; index < text.size(); ++index) {
    // An underscore inside a word, as in tcp_syn, is not emphasis.
    const bool is_markup =
        text[index] == '_'
            ? !is_word_character(index - 1) || !is_word_character(index + 1)
            : std::string_view("\\`*[]<>|&~#$").find(text[index]) != std::string_view::npos;
    if (is_markup) escaped += '\\';
    escaped += text[index];
  }
  return escaped;
}

std::string format_markdown_row(TableRow row) {
  std::ranges::transform(row, row.begin(), escape_markdown);
  return fmt::format("| {} |\n", fmt::join(row, " | "));
}

}  // namespace

std::string render_text(const Document& document) {
  std::string text;
  for (const Section& section : document) {
    if (is_empty(section)) continue;
    if (!text.empty()) text += '\n';
    const std::string indent = section.title.empty() ? "" : "  ";
    if (!section.title.empty()) text += sanitize_text(section.title) + '\n';
    if (!section.paragraph.empty()) text += indent + sanitize_text(section.paragraph) + '\n';

    std::vector<TableRow> rows;
    rows.reserve(section.properties.size());
    for (const auto& [name, value] : section.properties) rows.push_back({name + ":", value});
    text += align_columns(rows, indent);
    if (!section.rows.empty()) {
      rows = section.rows;
      for (std::string& name : *rows.insert(rows.begin(), section.column_names)) {
        std::ranges::transform(name, name.begin(), toupper);
      }
      text += align_columns(std::move(rows), indent);
    }
    for (const std::string& line : section.preformatted_lines) {
      text += fmt::format("{}{}\n", indent, sanitize_text(line));
    }
  }
  return text;
}

std::string render_markdown(const Document& document) {
  std::string text;
  for (const Section& section : document) {
    if (is_empty(section)) continue;
    if (!section.title.empty())
      text += fmt::format("{} {}\n", text.empty() ? "#" : "\n##", escape_markdown(section.title));
    if (!section.paragraph.empty())
      text += fmt::format("\n{}\n", escape_markdown(section.paragraph));
    if (!section.properties.empty()) text += '\n';
    for (const auto& [name, value] : section.properties) {
      text += fmt::format("- {}: {}\n", escape_markdown(name), escape_markdown(value));
    }
    if (!section.rows.empty()) {
      text += '\n' + format_markdown_row(section.column_names);
      text += format_markdown_row(TableRow(section.column_names.size(), "---"));
      for (const TableRow& row : section.rows) text += format_markdown_row(row);
    }
    // No content can end an indented code block, unlike a fenced one.
    if (!section.preformatted_lines.empty()) text += '\n';
    for (const std::string& line : section.preformatted_lines) {
      text += fmt::format("    {}\n", sanitize_text(line));
    }
  }
  return text;
}

std::string sanitize_text(std::string_view text) {
  std::string sanitized;
  for (auto position = text.begin(); position != text.end();) {
    const auto start = position;
    if (is_printable(utf::utf_traits<char>::decode(position, text.end()))) {
      sanitized.append(start, position);
    } else {
      sanitized += '?';
    }
  }
  return sanitized;
}

std::string format_bit_rate(double bps) {
  for (const auto& [unit_bps, prefix] :
       {std::pair{1e12, 'T'}, {1e9, 'G'}, {1e6, 'M'}, {1e3, 'k'}}) {
    if (bps >= unit_bps) return fmt::format("{:.1f} {}bit/s", bps / unit_bps, prefix);
  }
  return fmt::format("{:.0f} bit/s", bps);
}

std::string format_rate(double pps) {
  if (pps >= 1e6) return fmt::format("{:.1f} Mpps", pps / 1e6);
  if (pps >= 1e3) return fmt::format("{:.1f} kpps", pps / 1e3);
  return fmt::format("{:.{}f} pps", pps, pps > 0 && pps < 10 ? 1 : 0);
}

std::string format_percentage(double fraction) {
  return fmt::format("{:.1f}%", 100 * fraction);
}

std::string format_unix_time(double unix_s) {
  constexpr double kMaxUnixSeconds = 253402300799;  // The end of the year 9999.
  const auto time = static_cast<std::time_t>(std::clamp(unix_s, 0.0, kMaxUnixSeconds));
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(time));
}

}  // namespace bifrost
