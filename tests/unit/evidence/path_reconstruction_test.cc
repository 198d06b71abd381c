#include "evidence/path_reconstruction.h"

#include <gmock/gmock.h>

#include <ranges>

#include "common/link_result.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// The members are a (the origin) to d. "x-y" is a member link; any longer name is an edge link of
// x. "x-ix" is its IXP port, and "x-dirty" and "x-clean" lead to a scrubber.
class PathReconstructionTest : public testing::Test {
 protected:
  using Names = std::set<std::string>;

  // All samples take the path. Two edge links in a row are an exit and a reentry.
  void add_path(const std::vector<std::string>& links) {
    double ttl = 64;
    constexpr char kNonMember = 0;
    char member = kNonMember;
    for (const std::string& link : links) {
      if (member != kNonMember) ttls_[{member, link, wire::DIRECTION_OUT}] = --ttl;
      if (is_member_link(link)) {
        member = get_peer(link, member);
      } else {
        member = member == kNonMember ? link[0] : kNonMember;
      }
      if (member != kNonMember) ttls_[{member, link, wire::DIRECTION_IN}] = ttl;
    }
  }

  RoundPaths attribute_path() const {
    const auto round = make_round(make_range(0, sample_count_));
    for (const char member : answering_members_) {
      round->add_answer(get_asn(member), build_answer(member));
    }
    return attribute_samples(*round);
  }

  // Each name is "LINK@MEMBER".
  Names find_entries(EntryKind kind) const {
    Names names;
    const RoundPaths paths = attribute_path();
    for (const auto& [key, attribution] : paths.attributions) {
      if (key.kind != kind) continue;
      EXPECT_EQ(attribution.samples, make_range(0, sample_count_));
      names.insert(key.link.id.value + '@' + static_cast<char>('a' + key.link.asn.value - 1));
    }
    return names;
  }

  Names unprobed_ends_;
  std::string answering_members_ = "abcd";
  std::map<std::tuple<char, std::string, Direction>, double> ttls_;
  std::map<std::string, double> rates_pps_;
  size_t repeated_sample_count_ = 0;  // These match in a second bucket.

  bool omits_exact_kinds_ = false;  // As a requester of protocol revision 1 reads the answers.
  bool has_exact_rates_ = false;
  size_t sample_count_ = 20;

  static Asn get_asn(char member) { return Asn{1U + member - 'a'}; }
  static bool is_member_link(std::string_view link) { return link.size() == 3; }
  static char get_peer(std::string_view link, char member) {
    return link[0] == member ? link[2] : link[0];
  }

  wire::QueryAnswer build_answer(char member) const {
    wire::QueryAnswer answer;
    for (const std::string& end : unprobed_ends_) {
      if (end.back() != member) continue;
      if (is_member_link(end.substr(0, end.find('@')))) {
        answer.add_unprobed_peer_asns(get_asn(get_peer(end, member)).value);
      } else {
        answer.set_has_unprobed_edge_links(true);
        if (end.substr(1).starts_with("-ix")) answer.set_has_unprobed_ixp_links(true);
      }
    }
    for (const auto& [end, ttl] : ttls_) {
      const auto& [owner, name, direction] = end;
      if (owner != member || unprobed_ends_.contains(name + '@' + member)) continue;
      wire::DirectionResult& result = add_edge_link(answer, name);
      if (is_member_link(name)) {
        answer.mutable_links()->rbegin()->set_kind(wire::LINK_KIND_MEMBER);
        answer.mutable_links()->rbegin()->set_peer_asn(get_asn(get_peer(name, member)).value);
      }
      if (name.ends_with("-ix") || name.ends_with("-dirty") || name.ends_with("-clean")) {
        const LinkKind kind =
            name.ends_with("-ix") ? wire::LINK_KIND_IXP : wire::LINK_KIND_SCRUBBER;
        set_link_kind({.kind = kind, .owner_asn = get_asn(member)},
                      *answer.mutable_links()->rbegin());
      }
      if (omits_exact_kinds_) answer.mutable_links()->rbegin()->clear_exact_kind();
      result.set_direction(direction);
      result.mutable_rates()->set_mean_ttl(ttl);
      result.mutable_rates()->set_is_exact(has_exact_rates_);
      if (rates_pps_.contains(name)) result.mutable_rates()->set_offered_pps(rates_pps_.at(name));
      add_matches(result, 1, make_range(0, sample_count_));
      add_matches(result, 2, make_range(0, repeated_sample_count_));
    }
    return answer;
  }
};

TEST_F(PathReconstructionTest, UnobservedMemberLinksAreNoExit) {
  unprobed_ends_ = {"a-b@a", "a-b@b", "c-d@c", "c-d@d", "b-edge@b", "c-edge@c"};
  add_path({"d-edge", "c-d", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"d-edge@d"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
  EXPECT_EQ(find_entries(EntryKind::kBoundary), Names{});
}

TEST_F(PathReconstructionTest, UnprobedTransitMemberIsNoBoundary) {
  unprobed_ends_ = {"a-b@a", "a-b@b", "b-c@c", "c-d@c", "b-edge@b"};
  add_path({"d-edge", "c-d", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"d-edge@d"});
  EXPECT_EQ(find_entries(EntryKind::kBoundary), Names{});
}

TEST_F(PathReconstructionTest, DownstreamSegmentDoesNotExplainUnprobedEntry) {
  unprobed_ends_ = {"a-b@a", "a-b@b", "a-c@a", "a-c@c", "c-edge@c"};
  add_path({"c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-c@c"});
}

TEST_F(PathReconstructionTest, UnprobedEdgeBehindUnobservedLinkMakesBoundary) {
  unprobed_ends_ = {"b-c@b", "b-c@c", "b-edge@b", "c-edge@c"};
  add_path({"c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{});
  EXPECT_EQ(find_entries(EntryKind::kBoundary), Names{"a-b@b"});
}

TEST_F(PathReconstructionTest, JoinsSegmentsAcrossTwoSilentMembers) {
  answering_members_ = "ad";
  add_path({"d-edge", "c-d", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"d-edge@d"});
  EXPECT_EQ(find_entries(EntryKind::kBoundary), Names{});
}

TEST_F(PathReconstructionTest, SilentMemberMayBeAnExit) {
  answering_members_ = "abd";
  add_path({"d-edge", "c-d", "c-edge", "b-edge", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"d-edge@d"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"b-edge@b"});
}

TEST_F(PathReconstructionTest, MemberThatIsCrossedTwiceHasNoOutboundEntry) {
  unprobed_ends_ = {"b-unprobed@b"};
  add_path({"b-edge", "b-exit", "b-unprobed", "a-b", "a-victim"});
  for (const double exit_ttl : {60, 70}) {
    ttls_[{'b', "b-exit", wire::DIRECTION_OUT}] = exit_ttl;
    EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-edge@b"});
    EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
  }
}

TEST_F(PathReconstructionTest, EntryAtExitMemberIsFirstDespiteMeanTtls) {
  add_path({"b-edge", "b-exit", "c-edge", "b-c", "a-b", "a-victim"});
  ttls_[{'c', "c-edge", wire::DIRECTION_IN}] = 70;
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-edge@b"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"c-edge@c"});
}

TEST_F(PathReconstructionTest, LimitBetweenEntriesOrdersThem) {
  add_path({"c-edge", "b-c", "b-exit", "b-edge", "a-b", "a-victim"});
  rates_pps_ = {{"c-edge", 500}, {"b-edge", 20}};
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"b-edge@b"});
}

TEST_F(PathReconstructionTest, DeliveryIsNoExitBesideUnobservedExit) {
  unprobed_ends_ = {"b-exit@b"};
  add_path({"c-edge", "b-c", "b-exit", "a-edge", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"a-edge@a"});
}

TEST_F(PathReconstructionTest, ExitOfPacketThatAnOutboundLimitDropsIsNoDelivery) {
  add_path({"a-edge", "a-exit", "b-edge", "a-b"});
  ttls_.erase({'a', "a-b", wire::DIRECTION_IN});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"a-edge@a"});
}

TEST_F(PathReconstructionTest, DepartureAfterUnobservedArrivalMayBeTransit) {
  unprobed_ends_ = {"b-edge@b", "b-c@b", "b-c@c"};
  add_path({"b-edge", "b-exit", "c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
}

TEST_F(PathReconstructionTest, RetransmissionsOnOnePathKeepTheirReentry) {
  repeated_sample_count_ = 3;
  add_path({"c-edge", "c-exit", "b-edge", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"b-edge@b"});
}

TEST_F(PathReconstructionTest, EveryEntryOfCopiesIsFirstEntry) {
  repeated_sample_count_ = 3;
  add_path({"b-edge", "b-exit", "c-edge", "b-c", "a-b", "a-victim"});
  add_path({"d-edge", "a-d", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), (Names{"b-edge@b", "c-edge@c", "d-edge@d"}));
}

TEST_F(PathReconstructionTest, UnprobedEntryMayReturnAndLeaveOnUnobservedLink) {
  unprobed_ends_ = {"a-b@a", "a-b@b", "b-c@b", "b-edge@b", "c-edge@c"};
  add_path({"b-edge", "b-exit", "c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-c@c"});
  ttls_.clear();
  add_path({"c-edge", "b-c", "b-exit", "b-edge", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-c@c"});
}

TEST_F(PathReconstructionTest, DroppedCopyIsNoExit) {
  unprobed_ends_ = {"b-exit@b"};
  repeated_sample_count_ = 3;
  add_path({"b-edge"});
  add_path({"c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), (Names{"b-edge@b", "c-edge@c"}));
}

TEST_F(PathReconstructionTest, FewRetransmissionsDoNotHideUnprobedEntryBeforeReentry) {
  unprobed_ends_ = {"b-c@b", "b-c@c", "c-edge@c"};
  sample_count_ = 1000;
  repeated_sample_count_ = 30;
  add_path({"c-edge", "c-exit", "b-edge", "a-b", "a-victim"});
  std::map<std::string, size_t> sample_counts;
  const RoundPaths paths = attribute_path();
  for (const auto& [key, attribution] : paths.attributions) {
    if (key.kind == EntryKind::kIngress)
      sample_counts[key.link.id.value] = attribution.samples.size();
  }
  EXPECT_EQ(sample_counts["c-exit"], 970);
}

TEST_F(PathReconstructionTest, CopyMayTakeUnobservedLink) {
  unprobed_ends_ = {"b-c@b", "b-c@c", "b-edge@b"};
  repeated_sample_count_ = 3;
  add_path({"c-edge", "a-c", "a-victim"});
  add_path({"c-edge", "b-c", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
}

TEST_F(PathReconstructionTest, CrossingsOfAnIxpAreNoReentries) {
  add_path({"c-edge", "c-ix", "b-ix", "b-ix", "a-ix", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
  EXPECT_EQ(find_entries(EntryKind::kAdjacent), Names{"b-ix@b"});
}

TEST_F(PathReconstructionTest, NonMembersPacketEntersAtItsFirstIxpPort) {
  add_path({"c-ix", "c-ix", "b-ix", "b-ix", "a-ix", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-ix@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
}

TEST_F(PathReconstructionTest, DownstreamIxpExitDoesNotExplainAnEntry) {
  add_path({"c-ix", "b-c", "b-ix", "a-edge", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-ix@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"a-edge@a"});
}

TEST_F(PathReconstructionTest, OneProbedPortShowsACrossing) {
  add_path({"b-edge", "b-ix", "a-ix", "a-victim"});
  for (const char* end : {"a-ix@a", "b-ix@b"}) {
    unprobed_ends_ = {end};
    EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"b-edge@b"}) << end;
    EXPECT_EQ(find_entries(EntryKind::kReentry), Names{}) << end;
  }
}

TEST_F(PathReconstructionTest, UnprobedPortOfAMemberWithoutMatchesExplainsNoEntry) {
  unprobed_ends_ = {"b-ix@b"};
  add_path({"a-ix", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"a-ix@a"});
}

TEST_F(PathReconstructionTest, MemberLinkIsTheEntryOfPacketsThatItsPeerDenies) {
  add_path({"b-edge", "a-b", "a-victim"});
  std::erase_if(ttls_, [](const auto& each) { return std::get<char>(each.first) == 'b'; });
  rates_pps_["a-b"] = 1000;
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"a-b@a"});
  unprobed_ends_ = {"b-edge@b"};  // One failed mirror now explains the matches too.
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{});
  EXPECT_EQ(find_entries(EntryKind::kBoundary), Names{"a-b@a"});
}

TEST_F(PathReconstructionTest, DeniedCopyOfAPacketFromAnEdgeLinkIsNoEntry) {
  add_path({"a-edge", "a-victim"});
  ttls_[{'a', "a-b", wire::DIRECTION_IN}] = 63;
  rates_pps_["a-b"] = 1000;
  EXPECT_FALSE(find_entries(EntryKind::kIngress).contains("a-b@a"));
}

TEST_F(PathReconstructionTest, PacketWithoutAnotherWayCrossedTheLinkThatItsOnlyProbeDenies) {
  unprobed_ends_ = {"b-edge@b", "b-c@c"};
  add_path({"c-edge", "b-c", "a-b", "a-victim"});
  ttls_.erase({'b', "b-c", wire::DIRECTION_IN});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
  unprobed_ends_.insert("c-edge2@c");  // A detour now explains the matches too.
  EXPECT_EQ(find_entries(EntryKind::kReentry), Names{"a-b@b"});
}

TEST_F(PathReconstructionTest, ReentryThatDropsItsPacketsDoesNotExplainTheirExit) {
  unprobed_ends_ = {"a-edge@a", "a-b@b"};
  has_exact_rates_ = true;
  add_path({"a-edge", "a-edge2", "b-edge"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"a-edge2@a"});
}

// Only the mean TTLs order these paths. Other packets on a link can give its mean any value.
TEST_F(PathReconstructionTest, ExchangedEntriesDifferOnlyInTheirMeanTtls) {
  using Path = std::vector<std::string>;
  const auto describe_answers = [&](const Path& path) {
    ttls_.clear();
    add_path(path);
    for (double& ttl : ttls_ | std::views::values) ttl = 0;
    std::string text;
    for (const char member : answering_members_) text += build_answer(member).SerializeAsString();
    return text;
  };
  const Path path = {"d-edge", "d-edge2", "d-edge3", "a-d", "a-victim"};
  const Path twin = {"d-edge3", "d-edge2", "d-edge", "a-d", "a-victim"};
  for (const Names& unprobed_ends : {Names{}, Names{"d-edge@d"}}) {
    unprobed_ends_ = unprobed_ends;
    EXPECT_THAT(describe_answers(path), testing::HasSubstr("d-edge3"));
    EXPECT_EQ(describe_answers(path), describe_answers(twin));
  }
  // A flood from an unprobed link that loops at a customer, and that customer's own packets.
  unprobed_ends_ = {"a-edge@a"};
  EXPECT_EQ(describe_answers({"a-edge", "a-victim", "a-victim", "a-victim"}),
            describe_answers({"a-victim", "a-victim"}));
}

// The packets that a mirror drops without a sign equal packets that take an unprobed link.
TEST_F(PathReconstructionTest, SilentMirrorOfAnEdgeLinkEqualsAnUnprobedEntry) {
  unprobed_ends_ = {"b-edge2@b"};
  add_path({"b-edge", "a-b", "a-victim"});
  ttls_.erase({'b', "b-edge", wire::DIRECTION_IN});
  const std::string answer = build_answer('b').SerializeAsString();
  ttls_.clear();
  add_path({"b-edge2", "a-b", "a-victim"});
  EXPECT_THAT(answer, testing::HasSubstr("a-b"));
  EXPECT_EQ(build_answer('b').SerializeAsString(), answer);
}

TEST(LossyEntryTest, MatchesRepresentTheSamplesThatTheProbeLost) {
  const auto attribute_round = [](double gap_fraction, bool has_unprobed_edge_links) {
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(has_unprobed_edge_links);
    add_matches(add_edge_link(answer, "lossless"), 1, make_range(0, 20));
    wire::DirectionResult& lossy = add_edge_link(answer, "lossy");
    add_matches(lossy, 1, make_range(20, 20));
    std::vector<uint32_t> unknown_samples = make_range(0, 100);
    std::erase_if(unknown_samples, [](uint32_t sample) { return sample >= 20 && sample < 40; });
    *lossy.mutable_unknown() = encode_index_set(unknown_samples);
    lossy.add_gaps()->set_lost_fraction(gap_fraction);
    lossy.mutable_rates()->set_lost_fraction(0.7);
    wire::DirectionResult& exit = add_edge_link(answer, "victim");
    exit.set_direction(wire::DIRECTION_OUT);
    add_matches(exit, 1, make_range(0, 100));
    const auto round = make_round(make_range(0, 100));
    round->add_answer(round->get_origin(), answer);
    std::map<std::string, double> sample_counts;
    for (const auto& [key, attribution] : attribute_samples(*round).attributions)
      sample_counts[key.link.id.value] =
          std::round(attribution.weight_factor * attribution.samples.size());
    return sample_counts;
  };
  using Counts = std::map<std::string, double>;
  EXPECT_EQ(attribute_round(0.7, false), (Counts{{"lossless", 20}, {"lossy", 80}}));
  const Counts with_boundary = {{"lossless", 20}, {"lossy", 20}, {"victim", 60}};
  EXPECT_EQ(attribute_round(1, false), with_boundary);
  EXPECT_EQ(attribute_round(0.7, true), with_boundary);
}

// One of the two probes of the LAG "lag" is down. Every sample leaves on the link "victim".
class MissingLagProbeTest : public testing::Test {
 protected:
  using Counts = std::map<std::string, double>;

  void add_samples(size_t count, Vector vector, bool has_one_source, bool is_matched) {
    for (size_t index = 0; index < count; ++index) {
      const auto number = static_cast<uint32_t>(samples_.samples.size());
      PacketSpec spec{.identification = number, .tcp_sequence = number};
      const uint32_t host = has_one_source ? 0 : number + 1;
      spec.source = parse_prefix(fmt::format("100.64.{}.{}", host / 256, host % 256))->address;
      apply_vector(vector, spec);
      samples_.add_sample({build_digest_input(spec)});
      (is_matched ? matched_samples_ : unknown_samples_).push_back(number);
    }
  }

  void add_clients(size_t count) {
    add_samples(count * 55 / 100, wire::VECTOR_TCP_SYN, false, false);
    add_samples(count * 45 / 100, wire::VECTOR_TCP_SYN, false, true);
  }

  Counts count_attributed_samples() const {
    wire::QueryAnswer answer;
    wire::DirectionResult& lag = add_edge_link(answer, "lag");
    add_matches(lag, 1, matched_samples_);
    *lag.mutable_unknown() = encode_index_set(unknown_samples_);
    lag.add_gaps()->set_lost_fraction(0.5);
    lag.mutable_rates()->set_lost_fraction(0.5);
    lag.mutable_rates()->set_missing_probe_count(1);
    wire::DirectionResult& exit = add_edge_link(answer, "victim");
    exit.set_direction(wire::DIRECTION_OUT);
    add_matches(exit, 1, make_range(0, samples_.samples.size()));
    RoundResult round(Asn{1}, samples_);
    round.add_answer(round.get_origin(), answer);
    Counts counts;
    for (const auto& [key, attribution] : attribute_samples(round).attributions) {
      EXPECT_EQ(key.kind == EntryKind::kBoundary, key.link.id.value == "victim");
      counts[key.link.id.value] =
          std::round(attribution.weight_factor * double(attribution.samples.size()));
    }
    return counts;
  }

 private:
  WeightedSamples samples_{.duration = 1s};
  std::vector<uint32_t> matched_samples_;
  std::vector<uint32_t> unknown_samples_;
};

TEST_F(MissingLagProbeTest, MatchesRepresentTrafficOfManyFlows) {
  add_clients(1000);
  EXPECT_EQ(count_attributed_samples(), (Counts{{"lag", 1000}}));
}

TEST_F(MissingLagProbeTest, UnmatchedFloodIsABoundary) {
  add_samples(500, wire::VECTOR_UDP, true, false);
  EXPECT_EQ(count_attributed_samples(), (Counts{{"victim", 500}}));
}

TEST_F(MissingLagProbeTest, ClientsDoNotRepresentAnotherVector) {
  add_clients(1000);
  add_samples(50, wire::VECTOR_UDP, false, false);
  EXPECT_EQ(count_attributed_samples(), (Counts{{"lag", 1000}, {"victim", 50}}));
}

TEST_F(MissingLagProbeTest, ClientsDoNotRepresentOneLargeSourceOfTheirVector) {
  add_clients(1000);
  add_samples(50, wire::VECTOR_TCP_SYN, true, false);
  EXPECT_EQ(count_attributed_samples(), (Counts{{"lag", 1000}, {"victim", 50}}));
}

TEST_F(PathReconstructionTest, ScrubberIsNoEntryForRequestersOfEitherRevision) {
  for (const bool omits_exact_kinds : {false, true}) {
    omits_exact_kinds_ = omits_exact_kinds;
    ttls_.clear();
    add_path({"c-edge", "b-c", "b-dirty", "b-clean", "a-b", "a-victim"});
    EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"c-edge@c"});
    EXPECT_EQ(find_entries(EntryKind::kReentry), Names{});
    ttls_.clear();
    unprobed_ends_ = {"b-edge@b"};
    add_path({"b-clean", "a-b", "a-victim"});
    EXPECT_EQ(find_entries(EntryKind::kIngress), Names{});
  }
}

TEST_F(PathReconstructionTest, ScrubberDoesNotHideAnUnprobedEntry) {
  unprobed_ends_ = {"b-edge@b"};
  add_path({"b-edge", "b-dirty", "b-clean", "a-b", "a-victim"});
  EXPECT_EQ(find_entries(EntryKind::kIngress), Names{"a-b@b"});
}

}  // namespace
}  // namespace bifrost
