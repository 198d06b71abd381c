#include "publication/prefix_authority.h"

#include <ranges>

#include "common/metrics.h"

namespace bifrost {
namespace {

constexpr Duration kValidationInterval = 250ms;

// `listings` have one address family.
void append_family_cover(std::span<const PrefixListing> listings, size_t max_count,
                         std::vector<Prefix>& cover) {
  if (listings.empty()) return;
  // A group ends where two neighbors share fewer than `length` bits. Equal ones count as 129.
  constexpr int kEqualLength = 129;
  std::vector<uint8_t> common_lengths(listings.size());
  std::array<size_t, kEqualLength + 1> counts{};
  for (size_t index = 1; index < listings.size(); ++index) {
    const Prefix& previous = listings[index - 1].first;
    const Prefix& prefix = listings[index].first;
    common_lengths[index] =
        previous == prefix ? kEqualLength : find_common_prefix(previous, prefix).length;
    ++counts[common_lengths[index]];
  }
  int length = 0;
  for (size_t group_count = 1; length < kEqualLength && group_count + counts[length] <= max_count;)
    group_count += counts[length++];
  for (size_t index = 0; index < listings.size(); ++index) {
    if (index == 0 || common_lengths[index] < length) {
      cover.push_back(listings[index].first);
    } else if (common_lengths[index] < cover.back().length) {
      cover.back() = make_prefix(cover.back().address, common_lengths[index]);
    }
  }
}

PublishedPrefixes select_valid_prefixes(const ChunkList& chunks, const Member& member,
                                        const RoaTable* roas) {
  PublishedPrefixes valid;
  if (chunks.empty()) return valid;
  const PrefixValidator validator(member, roas);
  for (const Prefix& prefix : join_chunks(chunks)) {
    const PrefixBasis basis = validator.find_basis(prefix);
    valid.has_invalid_prefixes |= basis == PrefixBasis::kNone;
    if (basis == PrefixBasis::kNone || basis == PrefixBasis::kRoster) continue;
    (basis == PrefixBasis::kOwnRoa ? valid.own : valid.delegated).push_back(prefix);
  }
  valid.own.shrink_to_fit();
  valid.delegated.shrink_to_fit();
  return valid;
}

void merge_listings(const std::vector<Prefix>& prefixes, Asn asn,
                    std::vector<PrefixListing>& listings) {
  const auto old_count = std::ssize(listings);
  for (const Prefix& prefix : prefixes) listings.emplace_back(prefix, asn);
  std::inplace_merge(listings.begin(), listings.begin() + old_count, listings.end());
}

std::vector<PrefixListing> list_published_prefixes(const PublishedState& state, Asn asn) {
  std::vector<PrefixListing> listings;
  if (const auto entry = state.prefixes.find(asn); entry != state.prefixes.end()) {
    merge_listings(entry->second->own, asn, listings);
    merge_listings(entry->second->delegated, asn, listings);
  }
  return listings;
}

}  // namespace

std::vector<Prefix> compute_cover(std::span<const PrefixListing> listings, size_t max_count) {
  const auto ipv6_start = std::ranges::partition_point(
      listings, [](const PrefixListing& listing) { return !listing.first.address.is_ipv6; });
  std::vector<Prefix> cover;
  append_family_cover({listings.begin(), ipv6_start}, max_count, cover);
  append_family_cover({ipv6_start, listings.end()}, max_count, cover);
  sort_and_deduplicate(cover);
  return cover;
}

ChunkList list_member_chunks(const PublicationMap& publications, Asn asn) {
  ChunkList chunks;
  for (const auto& entry : select_publications(publications, asn))
    std::ranges::copy(entry.second.chunks, std::back_inserter(chunks));
  return chunks;
}

PrefixAuthority::PrefixAuthority(EventLoop& loop, BackgroundExecutor run_in_background,
                                 RosterHolder& roster, PublicationExchange& exchange,
                                 std::shared_ptr<const RoaTable> roas)
    : run_in_background_(std::move(run_in_background)),
      roster_(roster),
      exchange_(exchange),
      local_asn_(exchange.get_local_node().asn),
      roas_(std::move(roas)),
      checked_roster_(roster.get_base()),
      task_(loop, kValidationInterval, [this](std::function<void()> on_done) {
        const auto job = std::make_shared<Job>(prepare_job());
        run_in_background_([this, job] { run_job(*job); },
                           [this, job, on_done = std::move(on_done)] {
                             apply_job(*job);
                             on_done();
                           });
      }) {
  invalidate_all_members();
  Job job = prepare_job();
  run_job(job);
  apply_job(job);
  roster.subscribe_to_members([this] { invalidate_all_members(); });
  exchange.subscribe([this](const PublicationKey& key) {
    outdated_asns_.insert(key.asn);
    task_.request_run();
  });
}

void PrefixAuthority::set_roas(std::shared_ptr<const RoaTable> roas) {
  roas_ = std::move(roas);
  invalidate_all_members();
}

void PrefixAuthority::validate_moved_prefixes() {
  const auto previous_roster = std::exchange(checked_roster_, roster_.get_base());
  PublishedState state = roster_.get_published_state();
  std::optional<PublishedSummary> summary;
  for (const Member& member : checked_roster_->get_members()) {
    const Member* previous = previous_roster->find_member(member.asn);
    if (previous == nullptr || std::ranges::includes(member.prefixes, previous->prefixes)) continue;
    const ChunkList chunks = list_member_chunks(exchange_.get_publications(), member.asn);
    if (chunks.empty()) continue;
    state.prefixes[member.asn] = std::make_shared<const PublishedPrefixes>(
        select_valid_prefixes(chunks, member, roas_.get()));
    // The next job computes the exact summary.
    if (!summary) {
      summary = state.summary ? *state.summary
                              : PublishedSummary{.overlaps = checked_roster_->list_overlaps()};
    }
    const std::vector<Prefix> cover = compute_cover(list_published_prefixes(state, member.asn));
    std::ranges::copy(cover, std::back_inserter(summary->alliance_cover));
    if (member.asn == local_asn_) summary->local_cover = cover;
  }
  if (!summary) return;
  sort_and_deduplicate(summary->alliance_cover);
  state.summary = std::make_shared<const PublishedSummary>(std::move(*summary));
  is_job_obsolete_ = true;
  roster_.set_published_state(std::move(state));
}

void PrefixAuthority::invalidate_all_members() {
  for (const PublicationKey& key : exchange_.get_publications() | std::views::keys)
    outdated_asns_.insert(key.asn);
  if (!outdated_asns_.empty()) task_.request_run();
}

PrefixAuthority::Job PrefixAuthority::prepare_job() {
  Job job{.roster = roster_.get_base(), .roas = roas_, .state = roster_.get_published_state()};
  is_job_obsolete_ = false;
  running_asns_ = std::exchange(outdated_asns_, {});
  for (const Asn asn : running_asns_)
    job.chunks[asn] = list_member_chunks(exchange_.get_publications(), asn);
  return job;
}

void PrefixAuthority::run_job(Job& job) {
  auto& prefixes = job.state.prefixes;
  std::set<Asn> changed_asns;
  for (const auto& [asn, chunks] : job.chunks) {
    const Member* member = job.roster->find_member(asn);
    PublishedPrefixes valid = member != nullptr
                                  ? select_valid_prefixes(chunks, *member, job.roas.get())
                                  : PublishedPrefixes();
    if (valid == PublishedPrefixes()) {
      if (prefixes.erase(asn) > 0) changed_asns.insert(asn);
    } else if (auto& current = prefixes[asn]; !current || *current != valid) {
      current = std::make_shared<const PublishedPrefixes>(std::move(valid));
      changed_asns.insert(asn);
    }
  }
  job.has_changed = !changed_asns.empty() || (!prefixes.empty() && listed_roster_ != job.roster);
  if (!job.has_changed) return;
  if (prefixes.empty()) {
    listings_ = std::vector<PrefixListing>();
    listed_roster_ = nullptr;
    job.state.summary = nullptr;
    return;
  }
  update_listings(job, changed_asns);
  job.state.summary = std::make_shared<const PublishedSummary>(
      PublishedSummary{compute_cover(list_published_prefixes(job.state, local_asn_)),
                       compute_cover(listings_), find_overlaps(listings_)});
}

// Takes linear time for a change of one member.
void PrefixAuthority::update_listings(const Job& job, const std::set<Asn>& changed_asns) {
  const bool has_new_roster = std::exchange(listed_roster_, job.roster) != job.roster;
  const auto is_outdated = [&](Asn asn) { return has_new_roster || changed_asns.contains(asn); };
  std::erase_if(listings_, [&](const PrefixListing& each) { return is_outdated(each.second); });
  std::vector<PrefixListing> added;
  for (const Member& member : job.roster->get_members()) {
    if (!is_outdated(member.asn)) continue;
    std::vector<PrefixListing> listings = list_published_prefixes(job.state, member.asn);
    merge_listings(member.prefixes, member.asn, listings);
    added.insert(added.end(), listings.begin(), listings.end());
  }
  sort_and_deduplicate(added);
  const auto middle = listings_.insert(listings_.end(), added.begin(), added.end());
  std::inplace_merge(listings_.begin(), middle, listings_.end());
}

void PrefixAuthority::apply_job(Job& job) {
  // The new roster has requested another job.
  if (is_job_obsolete_) outdated_asns_.merge(running_asns_);
  running_asns_.clear();
  if (is_job_obsolete_ || !job.has_changed) return;
  size_t prefix_count = 0;
  for (const auto& prefixes : job.state.prefixes | std::views::values)
    prefix_count += prefixes->own.size() + prefixes->delegated.size();
  get_gauge("published_prefixes", "Valid published prefixes of all members, beyond the roster's.")
      .Set(double(prefix_count));
  job.state.keys = roster_.get_published_state().keys;
  job.state.is_incomplete = roster_.get_published_state().is_incomplete;
  roster_.set_published_state(std::move(job.state));
}

}  // namespace bifrost
