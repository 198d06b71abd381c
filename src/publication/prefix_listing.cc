#include "publication/prefix_listing.h"

#include <algorithm>
#include <ranges>

namespace bifrost {

PrefixListingPage list_prefixes(const PrefixSnapshot& snapshot, const PrefixSelection& selection) {
  const Member& member = *snapshot.roster->find_member(snapshot.asn);
  std::map<std::string, std::vector<Prefix>> sources = {{"roster", member.prefixes}};
  for (const auto& [source, chunks] : snapshot.sources) sources[source] = join_chunks(chunks);
  PrefixListingPage page;
  std::vector<Prefix> all_prefixes;
  for (const auto& [source, prefixes] : sources) {
    if (!prefixes.empty()) page.source_counts[source] = prefixes.size();
    std::vector<Prefix> united;
    std::ranges::set_union(all_prefixes, prefixes, std::back_inserter(united));
    all_prefixes = std::move(united);
  }

  const PrefixValidator validator(member, snapshot.roas.get());
  const auto add_entry = [&](const Prefix& prefix) {
    PrefixListingPage::Entry entry{.prefix = prefix, .is_protected = member.may_protect(prefix)};
    for (const auto& [source, prefixes] : sources) {
      if (std::ranges::binary_search(prefixes, prefix)) entry.sources.push_back(source);
    }
    if (!entry.sources.empty()) entry.basis = validator.find_basis(prefix);
    page.entries.push_back(std::move(entry));
  };
  for (const Prefix& prefix : all_prefixes) {
    const bool is_valid = validator.find_basis(prefix) != PrefixBasis::kNone;
    ++(is_valid ? page.valid_count : page.invalid_count);
    if (selection.prefixes || prefix <= selection.after ||
        is_valid != selection.is_valid.value_or(is_valid)) {
      continue;
    }
    page.has_more = page.entries.size() == selection.max_count;
    if (!page.has_more) add_entry(prefix);
  }
  if (selection.prefixes) std::ranges::for_each(*selection.prefixes, add_entry);
  return page;
}

}  // namespace bifrost
