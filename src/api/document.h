// Readable output is built once as a Document, and rendered for a terminal or as Markdown. Any
// string may come from another member: the renderers neutralize control characters and markup.
#pragma once

#include <string>
#include <utility>
#include <vector>

namespace bifrost {

using TableRow = std::vector<std::string>;

// Every part is optional. A section with only a title and column names is omitted.
struct Section {
  std::string title;
  std::string paragraph;
  std::vector<std::pair<std::string, std::string>> properties;
  TableRow column_names;
  std::vector<TableRow> rows;
  std::vector<std::string> preformatted_lines;
};

using Document = std::vector<Section>;

std::string render_text(const Document& document);
std::string render_markdown(const Document& document);

// Replaces with '?' invalid UTF-8 and the characters that control a terminal, break a line or
// reorder text.
std::string sanitize_text(std::string_view text);

std::string format_rate(double pps);             // "45.0 kpps"
std::string format_bit_rate(double bps);         // "1.2 Gbit/s"
std::string format_percentage(double fraction);  // "97.0%"
std::string format_unix_time(double unix_s);     // "2027-01-08 01:45:55 UTC"

}  // namespace bifrost
