#include "digest/destination_summary.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "digest/protected_space.h"
#include "digest/staging_area.h"
#include "packet/network_slot.h"
#include "packet/packet_builder.h"

namespace bifrost {
namespace {

TEST(DestinationBitmapTest, HasTheSlotOfEachAddressWithEveryInstructionSet) {
  std::mt19937 random(1);
  for (size_t count = 0; count <= 256; ++count) {
    std::vector<DigestInput> inputs;
    std::set<uint32_t> expected;
    std::set<uint32_t> expected_networks;
    PacketSpec spec;
    while (inputs.size() < count) {
      if (random() % 2 == 0) {
        spec.source = spec.destination = {.is_ipv6 = random() % 2 == 0};
        for (IpAddress* address : {&spec.source, &spec.destination}) {
          std::generate_n(address->bytes.begin(), address->get_bit_count() / 8, std::ref(random));
        }
      }
      inputs.push_back(build_digest_input(spec));
      expected.insert(get_destination_slot(spec.destination));
      expected_networks.insert(hash_network(get_address_bits(spec.destination)));
    }
    for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
      DestinationBitmap bitmap;
      DestinationBitmap networks;
      ProtectedDestinations unused;
      insert_destinations(inputs, bitmap, networks, unused, instruction_set);
      ASSERT_TRUE(std::ranges::equal(networks.get_slots(), expected_networks))
          << count << " inputs";
      ASSERT_TRUE(std::ranges::equal(bitmap.get_slots(), expected)) << count << " inputs";
    }
  }
}

TEST(DestinationBitmapTest, IsExactUntilSaturatedAndThenContainsEverySlotUntilCleared) {
  DestinationBitmap bitmap;
  DestinationBitmap networks;
  ProtectedDestinations unused;
  for (int bucket = 0; bucket < 2; ++bucket) {
    std::set<uint32_t> expected;
    uint32_t address = 0;
    const auto insert_until = [&](size_t slot_count) {
      while (expected.size() < slot_count) {
        DigestInput input{{4}};
        store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], ++address);
        insert_destinations({&input, 1}, bitmap, networks, unused);
        expected.insert(get_destination_slot(input));
      }
    };
    insert_until(kSaturatedDestinationCount - 1);
    EXPECT_TRUE(std::ranges::equal(bitmap.get_slots(), expected));
    insert_until(kSaturatedDestinationCount);
    EXPECT_EQ(bitmap.get_slots().size(), kDestinationSlotCount);
    bitmap.clear();
  }
}

TEST(DestinationBitmapTest, RecordsNetworksAfterDestinationsSaturate) {
  for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
    DestinationBitmap destinations;
    DestinationBitmap networks;
    destinations.saturate_at(0);
    const DigestInput input = build_digest_input({.destination = *parse_address("10.1.2.3")});
    ProtectedDestinations unused;
    insert_destinations({&input, 1}, destinations, networks, unused, instruction_set);
    EXPECT_EQ(networks.get_slots(), std::vector<uint32_t>{0x0a01});
  }
}

TEST(DestinationBitmapTest, SaturationOfAStagingAreaEndsAtTheFourthClear) {
  std::vector<DigestInput> inputs(2 * kSaturatedDestinationCount, DigestInput{{4}});
  for (uint32_t address = 0; DigestInput & input : inputs) {
    store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], ++address);
  }
  StagingArea area(16, 0);
  area.append(KeyedHash({}, detect_hash_implementation()), inputs);
  for (int clear_count = 1; clear_count <= 4; ++clear_count) {
    area.clear();
    EXPECT_EQ(area.get_destinations().get_slots().size(),
              clear_count < 4 ? kDestinationSlotCount : 0);
    EXPECT_TRUE(area.get_networks().get_slots().empty());
  }
}

TEST(DestinationBitmapTest, ManyProtectedDestinationsSaturateTheirSlots) {
  const std::array prefixes = {*parse_prefix("0.0.0.0/8")};
  DestinationBitmap destinations;
  DestinationBitmap networks;
  ProtectedDestinations protected_destinations{std::make_shared<ProtectedSpace>(1, prefixes)};
  for (uint32_t address = 0; address < 2 * kSaturatedDestinationCount; ++address) {
    DigestInput input{{4}};
    store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], address);
    insert_destinations({&input, 1}, destinations, networks, protected_destinations);
  }
  EXPECT_EQ(protected_destinations.slots.get_slots().size(), kDestinationSlotCount);
}

TEST(DestinationBitmapTest, RecordsExactlyTheProtectedDestinationsOfASaturatedLink) {
  const std::vector<std::vector<std::string>> prefix_sets = {
      {"10.1.4.0/22", "10.1.5.0/24", "10.1.9.7/32", "2001:db8:1::/48", "2001:db8:2:3::1/128"},
      {"10.0.0.0/7", "2001:db8::/31"},
      {"0.0.0.0/0", "2000::/3"},
      {}};
  std::vector<IpAddress> addresses;
  std::vector<DigestInput> inputs;
  for (const char* text : {"10.1.3.255", "10.1.4.0", "10.1.7.255", "10.1.8.0", "10.1.9.7",
                           "10.1.9.8", "11.255.255.255", "12.0.0.0", "2001:db8:1:ffff::1",
                           "2001:db8:2::1", "2001:db8:2:3::1", "2001:db9::1", "2001:dba::1"}) {
    const IpAddress& address = addresses.emplace_back(*parse_address(text));
    inputs.push_back(build_digest_input({.source = address, .destination = address}));
  }
  for (const std::vector<std::string>& texts : prefix_sets) {
    std::vector<Prefix> prefixes;
    std::set<uint32_t> expected;
    for (const std::string& text : texts) {
      const Prefix& prefix = prefixes.emplace_back(*parse_prefix(text));
      for (const IpAddress& address : addresses) {
        if (!prefix.contains(address)) continue;
        expected.insert(
            {get_destination_slot(address), hash_second_slot(get_address_bits(address))});
      }
    }
    for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
      DestinationBitmap saturated;
      saturated.saturate_at(0);
      ProtectedDestinations recorded{std::make_shared<ProtectedSpace>(1, prefixes)};
      insert_destinations(inputs, saturated, saturated, recorded, instruction_set);
      EXPECT_TRUE(std::ranges::equal(recorded.slots.get_slots(), expected))
          << testing::PrintToString(texts);
    }
  }
}

}  // namespace
}  // namespace bifrost
