#include "catalog/incident_catalog.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/event_importer.h"
#include "catalog/register_writes.h"
#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

// One manager's registers, with the events of earlier releases as input.
struct Replica {
  Replica() {
    registers.subscribe(kIncidentKeyPrefix, [this](auto changes) {
      for (const wire::Register& change : changes) catalog.apply_incident_register(change);
    });
    registers.subscribe(kTargetKeyPrefix, [this](auto changes) {
      for (const wire::Register& change : changes) catalog.apply_target_register(change);
    });
    catalog.mark_history_verified();
  }

  void apply_events(const std::vector<wire::Event>& events) {
    for (const wire::Event& event : events) {
      importer.import_event(event);
      catalog.apply_event(event);
    }
  }

  SimulatedLoop loop;
  MemoryRegisterStore registers{loop};
  IncidentCatalog catalog;
  EventImporter importer{registers, catalog};
};

class CatalogTest : public testing::Test {
 protected:
  wire::IncidentEvent& add_event(const std::string& id) {
    wire::Event& event = events_.emplace_back();
    event.set_logical_time(events_.size());
    event.set_sequence(events_.size());
    event.set_actor("test");
    event.mutable_incident()->set_incident_id(id);
    return *event.mutable_incident();
  }

  wire::IncidentEvent::Opened& add_opening(const std::string& id, const std::string& destination,
                                           Vector vector = wire::VECTOR_UDP) {
    wire::IncidentEvent::Opened& opened = *add_event(id).mutable_opened();
    *opened.mutable_filter() = to_wire(TrafficFilter{parse_prefix(destination).value(), vector});
    return opened;
  }

  void add_override(const std::string& id, const std::string& link, LinkOverride::Mode mode) {
    LinkOverride& choice = *add_event(id).mutable_link_override();
    choice.set_link(link);
    choice.set_mode(mode);
  }

  void apply_events() { replica_.apply_events(events_); }

  void delete_expired_ids() {
    for (const std::string& id : catalog_.list_expired_ids())
      replica_.registers.merge_register({UINT32_MAX}, {kIncidentKeyPrefix + id + "/opening"});
  }

  std::vector<wire::Event> events_;
  Replica replica_;
  IncidentCatalog& catalog_ = replica_.catalog;
  std::mt19937 random_{1};
};

TEST_F(CatalogTest, StateIsIndependentOfRegisterOrder) {
  add_opening("old", "10.0.0.1");
  add_opening("old-duplicate", "10.0.0.1");
  add_event("old").mutable_closed()->add_merged_incident_ids("old-duplicate");
  add_opening("new", "10.0.0.1").set_tolerated_pps(5);
  add_opening("widened", "10.0.0.1", wire::VECTOR_ICMP);
  add_event("widened").set_covers_all_vectors(true);
  add_event("widened").set_tolerated_pps(6);
  add_event("new").set_tolerated_pps(7);
  add_override("new", "first", LinkOverride::MODE_PINNED);
  add_override("widened", "first", LinkOverride::MODE_LIFTED);
  add_override("widened", "second", LinkOverride::MODE_ORDERED);
  add_override("new", "second", LinkOverride::MODE_AUTOMATIC);
  add_opening("other-host", "10.0.0.2");

  apply_events();
  std::vector<wire::Register> entries;
  for (const auto& [key, entry] : replica_.registers.get_registers()) entries.push_back(entry);

  for (int trial = 0; trial < 500; ++trial) {
    std::ranges::shuffle(entries, random_);
    Replica replica;
    const IncidentCatalog& catalog = replica.catalog;
    for (const wire::Register& entry : entries) {
      replica.registers.merge_registers({entry});
      for (const auto* incident : catalog.get_closed_primaries(9)) EXPECT_EQ(incident->id, "old");
    }
    EXPECT_EQ(catalog.get_open_primaries().size(), 2);
    EXPECT_EQ(catalog.find_primary("old-duplicate")->id, "old");
    const IncidentRecord& incident = *catalog.find_primary("new");
    EXPECT_EQ(incident.id, "widened");
    EXPECT_EQ(incident.filter.vector, wire::VECTOR_ANY);
    ASSERT_EQ(catalog.get_link_overrides(incident).size(), 1);
    EXPECT_EQ(catalog.get_link_overrides(incident)[0].mode(), LinkOverride::MODE_LIFTED);
    EXPECT_EQ(catalog.get_tolerated_rates(incident).rate, PacketRate{7});
  }
}

std::string describe_groups(const IncidentCatalog& catalog) {
  std::string text;
  for (const IncidentRecord* record : catalog.get_open_records()) {
    const IncidentRecord* target = catalog.find_target(record->id);
    text += fmt::format("{} {} {} [{}] [{}] [{}]\n", record->id,
                        catalog.find_primary(record->id)->id, target == nullptr ? "" : target->id,
                        fmt::join(catalog.get_merged_ids(*record), ","),
                        fmt::join(catalog.get_served_ids(*record), ","),
                        fmt::join(catalog.get_overlapping_ids(*record), ","));
  }
  for (const auto* records : {&catalog.get_open_primaries(), &catalog.get_targets(),
                              &catalog.get_prefix_targets(), &catalog.get_open_aggregates()}) {
    for (const IncidentRecord* record : *records) text += record->id + " ";
    text += "\n";
  }
  return text;
}

std::string describe_rebuilt_groups(const Replica& replica) {
  IncidentCatalog rebuilt;
  rebuilt.mark_history_verified();
  for (const auto& [key, entry] : replica.registers.get_registers()) {
    if (key.starts_with(kIncidentKeyPrefix)) rebuilt.apply_incident_register(entry);
    if (key.starts_with(kTargetKeyPrefix)) rebuilt.apply_target_register(entry);
  }
  return describe_groups(rebuilt);
}

TEST_F(CatalogTest, GroupsAfterEachChangeEqualThoseOfANewCatalog) {
  std::mt19937 random(7);
  Replica updated;
  for (size_t index = 0; index < 300; ++index) {
    const std::string earlier_id = fmt::format("id{}", random() % (index + 1));
    if (const auto kind = random() % 8; kind < 4) {
      const IpAddress address =
          parse_prefix(fmt::format("198.18.{}.{}", random() % 4, random() % 4))->address;
      const int length = std::array{32, 32, 32, 31, 24, 23}[random() % 6];
      add_opening(fmt::format("id{}", index), to_string(make_prefix(address, length)),
                  random() % 2 == 0 ? wire::VECTOR_UDP : wire::VECTOR_TCP_SYN)
          .set_is_aggregate(length == 24 && random() % 2 == 0);
    } else if (kind == 4) {
      add_event(earlier_id).set_covers_all_vectors(true);
    } else {
      const auto& records = updated.catalog.get_open_records();
      add_event(records.empty() ? earlier_id : records[random() % records.size()]->id)
          .mutable_closed();
    }
    updated.apply_events({events_.back()});
    if (random() % 3 == 0) continue;  // Several changes can precede a read.
    ASSERT_EQ(describe_groups(updated.catalog), describe_rebuilt_groups(updated)) << index;
  }
}

// Late and repeated alerts leave their aggregates, so that each kind of addition occurs.
TEST_F(CatalogTest, GroupsAfterEachAddedHostEqualThoseOfANewCatalog) {
  for (int trial = 0; trial < 20; ++trial) {
    Replica updated;
    for (int index = 0; index < 60; ++index) {
      const int length = index < 4 ? std::array{16, 23, 24, 24}[random_() % 4] : 32;
      const IpAddress address =
          parse_prefix(fmt::format("198.18.{}.{}", random_() % 3, random_() % 256))->address;
      add_opening(fmt::format("id{}", index), to_string(make_prefix(address, length)),
                  random_() % 4 == 0 ? wire::VECTOR_TCP_SYN : wire::VECTOR_UDP)
          .set_is_aggregate(length < 32 && random_() % 4 != 0);
      if (index >= 4 && random_() % 4 == 0) {
        const wire::IncidentEvent earlier = events_[events_.size() - 2 - random_() % 4].incident();
        events_.pop_back();
        auto& repeated = *add_event(earlier.incident_id()).mutable_repeated_alert();
        *repeated.mutable_alert() =
            earlier.has_opened() ? earlier.opened() : earlier.repeated_alert().alert();
        repeated.set_successor_id(fmt::format("id{}", index));
      }
      events_.back().set_unix_ms(index * 300);
      updated.apply_events({events_.back()});
      ASSERT_EQ(describe_groups(updated.catalog), describe_rebuilt_groups(updated)) << index;
    }
  }
}

TEST_F(CatalogTest, AlertWithoutVectorWidensOnlyIncidentOfSameDestination) {
  add_opening("subnet", "10.0.0.0/24");
  apply_events();
  const auto find_incident = [&](const char* destination) {
    return catalog_.find_covering_incident({{*parse_prefix(destination)}, true});
  };
  EXPECT_EQ(find_incident("10.0.0.0/24"), catalog_.find_primary("subnet"));
  EXPECT_EQ(find_incident("10.0.0.1"), nullptr);
}

TEST_F(CatalogTest, MergesSiblingOfEarlierReleaseAndClosesItWithItsParent) {
  add_opening("parent", "10.0.0.1", wire::VECTOR_ANY).set_infers_vector(true);
  add_event("parent").set_inferred_vector(wire::VECTOR_UDP);
  add_opening("sibling", "10.0.0.1", wire::VECTOR_ICMP).set_parent_id("parent");
  apply_events();
  const IncidentRecord& incident = *catalog_.find_primary("sibling");
  EXPECT_EQ(incident.id, "parent");
  EXPECT_EQ(catalog_.get_stored_vectors(incident), (std::set{wire::VECTOR_UDP, wire::VECTOR_ICMP}));

  add_event("parent").mutable_closed();
  apply_events();
  EXPECT_TRUE(catalog_.get_open_primaries().empty());
}

TEST_F(CatalogTest, CloseOfEarlierReleaseEndsNoOtherVector) {
  add_opening("other-vector", "10.0.0.1", wire::VECTOR_UDP);
  add_opening("subnet", "10.0.0.0/28", wire::VECTOR_ANY).set_infers_vector(true);
  add_event("subnet").set_inferred_vector(wire::VECTOR_TCP_SYN);
  add_event("subnet").mutable_closed();
  apply_events();
  EXPECT_FALSE(catalog_.find_record("other-vector")->closure);
  EXPECT_TRUE(catalog_.find_ended_incidents().empty());
}

TEST_F(CatalogTest, ImportIsIdempotentAndWaitsForTheOpening) {
  add_event("host").set_tolerated_pps(7);
  add_opening("host", "10.0.0.1");
  events_.front().set_logical_time(3);
  apply_events();
  EXPECT_EQ(catalog_.get_tolerated_rates(*catalog_.find_record("host")).rate, PacketRate{7});
  add_event("host").mutable_closed();
  events_.back().set_logical_time(4);
  apply_events();
  int change_count = 0;
  replica_.registers.subscribe("", [&](auto) { ++change_count; });
  apply_events();
  EXPECT_EQ(change_count, 0);
  EXPECT_EQ(catalog_.find_record("host")->closure->value.tolerated_rate, PacketRate{7});
}

// The earlier release's clock is behind, so its events follow the known one by 1 us each.
TEST_F(CatalogTest, ChangesOfEarlierReleaseFollowTheVersionsThatItKnew) {
  add_opening("host", "10.0.0.1").set_tolerated_pps(5);
  const Version version{1'000'500};
  ASSERT_TRUE(replica_.registers.write(
      version, list_register_writes(catalog_, events_.front(), version), nullptr));
  events_.clear();
  add_event("host").set_tolerated_pps(7);
  events_.back().set_order_time_us(1'000'001);
  apply_events();
  EXPECT_EQ(catalog_.get_tolerated_rates(*catalog_.find_record("host")).rate, PacketRate{7});
}

TEST_F(CatalogTest, MergedRecordStaysInItsIncidentAfterOverlappingAlert) {
  add_opening("host", "10.0.0.1");
  add_opening("subnet", "10.0.0.0/24", wire::VECTOR_ANY);
  add_opening("wider", "10.0.0.0/23");
  apply_events();
  EXPECT_EQ(catalog_.find_primary("host")->id, "subnet");
}

TEST_F(CatalogTest, MergedIdentifiersDoNotEvictListedIncident) {
  for (const std::string id : {"first", "second", "third"}) {
    add_opening(id, "10.0.0.0/8");
    std::vector<std::string> merged_ids;
    for (size_t index = 0; index < kMaxClosedRecordCount / 2; ++index)
      add_opening(merged_ids.emplace_back(id + std::to_string(index)), "10.0.0.1");
    add_event(id).mutable_closed()->mutable_merged_incident_ids()->Assign(merged_ids.begin(),
                                                                          merged_ids.end());
  }
  apply_events();
  delete_expired_ids();
  EXPECT_EQ(catalog_.get_closed_primaries(9).size(), 3);
  EXPECT_EQ(catalog_.find_record("first0"), nullptr);
  EXPECT_NE(catalog_.find_record("third0"), nullptr);
}

TEST_F(CatalogTest, RemovesOldestClosedIncidentsButNoOpenOne) {
  add_opening("open", "10.0.0.2");
  for (size_t index = 0; index <= kMaxClosedRecordCount / 2; ++index) {
    const std::string id = std::to_string(index);
    add_opening(id, "10.0.0.1");
    add_opening(id + "-merged", "10.0.0.1");
    add_event(id).mutable_closed()->add_merged_incident_ids(id + "-merged");
  }
  apply_events();
  delete_expired_ids();
  EXPECT_EQ(catalog_.find_primary("0"), nullptr);
  EXPECT_EQ(catalog_.find_primary("0-merged"), nullptr);
  EXPECT_EQ(catalog_.find_primary("1-merged")->id, "1");
  EXPECT_EQ(catalog_.get_open_primaries().at(0)->id, "open");
}

TEST_F(CatalogTest, AcceptedAlertIsPrimaryOfEarlierRefusedAlert) {
  add_opening("refused", "10.0.0.1");
  add_opening("accepted", "10.0.0.1");
  apply_events();
  ASSERT_EQ(catalog_.find_primary("accepted")->id, "refused");
  add_event("refused").set_is_refused(true);
  apply_events();
  EXPECT_EQ(catalog_.find_primary("refused")->id, "accepted");
}

// The writer of the close knows neither of the other two records.
class DuplicateCloseTest : public CatalogTest {
 protected:
  DuplicateCloseTest() {
    add_opening("closed", "198.18.0.1");
    add_opening("duplicate", "198.18.0.1");
    add_opening("unrelated", "198.18.0.1", wire::VECTOR_ICMP);
  }

  void add_close(int64_t unix_ms) {
    add_event("closed").mutable_closed()->set_known_alert_time_us(0);
    events_.back().set_unix_ms(unix_ms);
    events_.back().set_logical_time(unix_ms);
  }

  void add_repeated_alert(const std::string& id, int64_t unix_ms) {
    wire::IncidentEvent::RepeatedAlert& repeat = *add_event(id).mutable_repeated_alert();
    *repeat.mutable_alert() = events_.front().incident().opened();
    repeat.set_successor_id("successor");
    events_.back().set_logical_time(unix_ms);
  }
};

TEST_F(DuplicateCloseTest, EndsOlderRecordThatItCovers) {
  add_close(5000);
  apply_events();
  EXPECT_EQ(catalog_.find_ended_incidents(), std::vector{catalog_.find_record("duplicate")});
}

TEST_F(DuplicateCloseTest, SparesRecordWithinClockSkew) {
  for (wire::Event& event : events_) event.set_logical_time(event.logical_time() * 2000);
  add_close(5000);
  apply_events();
  EXPECT_TRUE(catalog_.find_ended_incidents().empty());
}

TEST_F(DuplicateCloseTest, SparesRecordWithLaterAlert) {
  add_close(5000);
  add_repeated_alert("duplicate", 6000);
  apply_events();
  EXPECT_TRUE(catalog_.find_ended_incidents().empty());
  EXPECT_FALSE(catalog_.lacks_record(*catalog_.find_latest_alert(*catalog_.find_record("closed"))));
}

TEST_F(DuplicateCloseTest, LaterAlertOfClosedRecordNeedsAnotherRecord) {
  events_.resize(1);
  add_close(5000);
  add_repeated_alert("closed", 6000);
  apply_events();
  EXPECT_TRUE(catalog_.lacks_record(*catalog_.find_latest_alert(*catalog_.find_record("closed"))));
}

}  // namespace
}  // namespace bifrost
