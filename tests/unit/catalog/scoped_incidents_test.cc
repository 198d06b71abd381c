#include "catalog/scoped_incidents.h"

#include <gmock/gmock.h>

#include "catalog/register_writes.h"

namespace bifrost {
namespace {

class ScopedIncidentsTest : public testing::Test {
 protected:
  static Alert make_scoped_alert(const std::string& destination, const char* scope_prefix) {
    return {.filter = {parse_prefix(destination).value(), wire::VECTOR_UDP},
            .actor = "customer",
            .is_scoped = true,
            .scope = make_scope({{parse_prefix(scope_prefix).value()}})};
  }

  void apply_change(const std::string& id, const wire::IncidentEvent& change) {
    wire::Event event;
    event.set_unix_ms(to_unix_ms(now_));
    (*event.mutable_incident() = change).set_incident_id(id);
    for (const RegisterWrite& write : list_register_writes(catalog_, event, {++time_us_})) {
      wire::Register entry;
      entry.set_key(write.key);
      entry.set_time_us(time_us_);
      entry.set_value(write.value.value());
      if (write.key.starts_with(kIncidentKeyPrefix)) {
        catalog_.apply_incident_register(entry);
      } else {
        catalog_.apply_target_register(entry);
      }
    }
  }

  Result<> open_record(const std::string& id, const Alert& alert) {
    if (alert.scope) BIFROST_TRY(check_scoped_alert(catalog_, alert, now_));
    wire::IncidentEvent change;
    *change.mutable_opened() = encode_alert(alert);
    apply_change(id, change);
    return {};
  }

  void close_record(const std::string& id) {
    wire::IncidentEvent change;
    change.mutable_closed();
    apply_change(id, change);
  }

  IncidentCatalog catalog_;
  WallTime now_{1000h};
  uint64_t time_us_ = 0;
};

TEST_F(ScopedIncidentsTest, WidestRecordWithinTheScopeIsTheRootOfItsPart) {
  for (const auto& [id, destination] : {std::pair("host", "198.18.0.1"),
                                        {"own", "198.18.0.0/26"},
                                        {"other-host", "198.18.0.65"},
                                        {"neighbor", "198.18.0.129"},
                                        {"wide", "198.18.0.0/24"}}) {
    ASSERT_TRUE(open_record(id, {.filter = {parse_prefix(destination).value()}}));
  }
  const auto scope = make_scope({{parse_prefix("198.18.0.0/25").value()}});
  const auto find_root_id = [&](const char* id) {
    const IncidentRecord* root = find_root(catalog_, id, scope.get());
    return root ? root->id : "";
  };
  EXPECT_EQ(find_root_id("host"), "own");
  EXPECT_EQ(find_root_id("other-host"), "other-host");
  EXPECT_EQ(find_root_id("neighbor"), "");
  EXPECT_EQ(find_root_id("wide"), "");
  EXPECT_EQ(list_root_records(catalog_, *catalog_.find_record("own")).size(), 2);
}

TEST_F(ScopedIncidentsTest, AllScopesTogetherLeaveTargetsForTheMember) {
  catalog_.mark_history_verified();
  for (size_t index = 0; index < kMaxScopedTargetCount; ++index) {
    const std::string host = fmt::format("198.18.0.{}", index);
    ASSERT_TRUE(open_record(std::to_string(index), make_scoped_alert(host, host.c_str())));
  }
  EXPECT_EQ(open_record("a", make_scoped_alert("198.18.1.1", "198.18.1.1")).error().code,
            ErrorCode::kBusy);
  EXPECT_TRUE(check_scoped_alert(catalog_, make_scoped_alert("198.18.0.1", "198.18.0.1"), now_));
}

TEST_F(ScopedIncidentsTest, DailyQuotasBoundTheIncidentsAndNotesOfOneScope) {
  const Alert alert = make_scoped_alert("198.18.0.1", "198.18.0.0/24");
  const Alert other_alert = make_scoped_alert("198.18.1.1", "198.18.1.0/24");
  for (size_t index = 0; index < 160; ++index) {
    ASSERT_TRUE(open_record(std::to_string(index), alert));
    close_record(std::to_string(index));
    ASSERT_EQ(check_scoped_note(catalog_, *alert.scope, now_).has_value(), index < 100);
    wire::IncidentEvent change;
    change.mutable_note()->set_is_scoped(true);
    change.mutable_note()->set_unix_ms(to_unix_ms(now_));
    apply_change(std::to_string(index), change);
  }
  EXPECT_EQ(open_record("a", alert).error().code, ErrorCode::kForbidden);
  EXPECT_TRUE(open_record("b", other_alert));
  EXPECT_TRUE(check_scoped_note(catalog_, *other_alert.scope, now_));
  now_ += 24h;
  EXPECT_TRUE(open_record("c", alert));
  EXPECT_TRUE(check_scoped_note(catalog_, *alert.scope, now_));
}

}  // namespace
}  // namespace bifrost
