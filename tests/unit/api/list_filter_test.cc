#include "api/list_filter.h"

#include <gmock/gmock.h>

#include "api/note_request.h"

namespace bifrost {
namespace {

constexpr WallTime kFilterDay(1'799'539'200s);  // 2027-01-10T00:00:00Z

TEST(ListFilterTest, ReadsTimesAsUsersWriteThem) {
  for (const char* text : {"2027-01-10T05:30:00Z", "2027-01-10t05:30:00.000z", " 2027-01-10 05:30",
                           "2027-01-10 05:30:00 UTC", "2027-01-10T07:30:00+02:00",
                           "2027-01-09T21:30-0800", "1799559000", "1799559000.0", "30m", "1800S"}) {
    const Result<ListFilter> filter = read_list_filter({{"since", text}}, kFilterDay + 6h);
    ASSERT_TRUE(filter) << filter.error().message;
    EXPECT_EQ(filter->start_time, kFilterDay + 330min) << text;
  }
}

TEST(ListFilterTest, DateIncludesItsWholeDay) {
  const ListFilter filter =
      read_list_filter({{"since", "2027-01-10"}, {"until", "2027-01-10"}}, {}).value();
  EXPECT_TRUE(filter.selects_interval(kFilterDay - 1h, kFilterDay));
  EXPECT_TRUE(filter.selects_interval(kFilterDay + 24h - 1s, WallTime::max()));
  EXPECT_FALSE(filter.selects_interval(kFilterDay - 1h, kFilterDay - 1s));
  EXPECT_FALSE(filter.selects_interval(kFilterDay + 24h, WallTime::max()));
}

TEST(ListFilterTest, RefusesAmbiguousAndImpossibleTimes) {
  for (const char* text : {"24", "2027", "20270110", "10/01/2027", "2027-02-30", "2027-01-10T25:00",
                           "2027-01-10 05:30 CET", "1799559000000", "-1h", "nan", "9999-01-01",
                           "99999999999d", "yesterday", " "}) {
    EXPECT_FALSE(read_list_filter({{"until", text}}, kFilterDay)) << text;
  }
  EXPECT_FALSE(read_list_filter({{"since", "1h"}, {"until", "2h"}}, kFilterDay));
}

TEST(NoteRequestTest, NormalizesTextAndRefusesControlCharacters) {
  const wire::IncidentNote note = parse_note_request(R"({"text": "\ufeff a\r\n\tb\r\n"})").value();
  EXPECT_EQ(note.text(), "a\n\tb");
  EXPECT_FALSE(note.is_public());
  for (const char* body : {"{}", R"({"text": " "})", R"({"text": "\u001b[2J"})", R"({"text": 1})",
                           R"({"text": "a", "public": "false"})"}) {
    EXPECT_FALSE(parse_note_request(body)) << body;
  }
  EXPECT_TRUE(parse_note_request(R"({"text": ")" + std::string(kMaxNoteBytes, 'a') + "\"}"));
  EXPECT_FALSE(parse_note_request(R"({"text": ")" + std::string(kMaxNoteBytes + 1, 'a') + "\"}"));
}

}  // namespace
}  // namespace bifrost
