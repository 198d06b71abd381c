#include "api/record_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/record_time.h"

namespace bifrost {
namespace {

wire::Event make_rate_event(double pps, int64_t unix_ms, uint64_t version_us, const char* key) {
  wire::Event event;
  event.set_unix_ms(unix_ms);
  event.mutable_incident()->set_tolerated_pps(pps);
  wire::Register& copy = *event.mutable_incident()->mutable_register_copies()->add_registers();
  copy.set_key(key);
  copy.set_time_us(version_us);
  return event;
}

TEST(RecordOrderTest, NewestRecordOfASettingIsTheOneInForce) {
  for (const bool adjusts_times : {false, true}) {
    std::array events = {make_rate_event(103, 12, 1, "rate"), make_rate_event(5, 11, 9, "other"),
                         make_rate_event(703, 10, 2, "rate")};
    sort_settings_by_version(std::vector{events.data(), &events[1], &events[2]}, adjusts_times);
    EXPECT_EQ(events[0].incident().tolerated_pps(), 703);
    EXPECT_EQ(events[1].incident().tolerated_pps(), 5);
    EXPECT_EQ(events[2].incident().tolerated_pps(), 103);
    EXPECT_EQ(get_record_unix_ms(events[2]), adjusts_times ? 10 : 12);
  }
}

TEST(RecordOrderTest, KnownIssueRecordsOnTwoPagesAreNotCompared) {
  wire::Event event;
  event.mutable_incident()->mutable_note()->set_id("note");
  std::vector page = {event, event};
  remove_repeated_notes(page);
  ASSERT_EQ(page.size(), 1);
  std::vector next_page = {event};
  remove_repeated_notes(next_page);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(next_page.empty()), "next_page");
}

}  // namespace
}  // namespace bifrost
