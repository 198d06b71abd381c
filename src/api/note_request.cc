#include "api/note_request.h"

#include <algorithm>

#include "api/json.h"
#include "common/text.h"

namespace bifrost {
namespace {

Result<std::string> parse_note_text(std::string_view raw_text) {
  std::string text(trim_file_text(raw_text));
  std::erase(text, '\r');
  if (text.empty() || text.size() > kMaxNoteBytes)
    return make_input_error("it has {} bytes; expected 1 to {}", text.size(), kMaxNoteBytes);
  const auto is_control = [](unsigned char byte) {
    return std::iscntrl(byte) != 0 && byte != '\n' && byte != '\t';
  };
  if (std::ranges::any_of(text, is_control)) return make_input_error("it has a control character");
  return text;
}

}  // namespace

Result<wire::IncidentNote> parse_note_request(std::string_view body) {
  BIFROST_ASSIGN(const Json object, parse_json_object(body));
  BIFROST_TRY(reject_unknown_fields(object, {"text", "public"}));
  BIFROST_ASSIGN(const auto text, read_text_field(object, "text", parse_note_text));
  if (!text) return make_input_error("text is required");
  const Json& is_public = get_field(object, "public");
  if (!is_public.is_null() && !is_public.is_boolean())
    return make_input_error("public must be true or false");
  wire::IncidentNote note;
  note.set_text(*text);
  note.set_is_public(is_public == true);
  return note;
}

}  // namespace bifrost
