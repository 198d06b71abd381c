#include "publication/api_prefix_list.h"

#include <ranges>

#include "common/recent_warnings.h"
#include "common/text.h"
#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

constexpr std::string_view kPrefixRegisters = "prefixes/";
constexpr std::string_view kListHeadKey = "prefixes/list";  // Holds the number of parts.
constexpr std::string_view kChangeRegisters = "prefixes/change/";
constexpr std::string_view kAddedValue = "added";
constexpr size_t kListPartPrefixCount = 8192;
constexpr std::ptrdiff_t kMaxChangeRegisterCount = 100'000;
constexpr Duration kApiPublicationInterval = 100ms;
constexpr Duration kQuorumPollInterval = 1s;

std::string format_part_key(size_t index) {
  return fmt::format("{}/{}", kListHeadKey, index);
}

auto select_registers(const RegisterStore& store, std::string_view key_prefix) {
  const RegisterStore::Registers& registers = store.get_registers();
  return std::ranges::subrange(registers.lower_bound(key_prefix),
                               registers.lower_bound(fmt::format("{}\x7f", key_prefix)));
}

}  // namespace

ApiPrefixList::ApiPrefixList(EventLoop& loop, BackgroundExecutor run_in_background,
                             RegisterStore& registers, std::function<bool()> has_quorum,
                             PublicationExchange& exchange)
    : loop_(loop),
      run_in_background_(std::move(run_in_background)),
      registers_(registers),
      has_quorum_(std::move(has_quorum)),
      exchange_(exchange),
      task_(loop, kApiPublicationInterval,
            std::bind_front(&ApiPrefixList::start_publication, this)) {
  registers.subscribe(std::string(kPrefixRegisters), [this](auto) { task_.request_run(); });
  exchange.subscribe([this](const PublicationKey& key) {
    if (!is_publishing_ && key.asn == exchange_.get_local_node().asn && key.source == kApiSource)
      task_.request_run();
  });
  if (exchange.find_own_publication(kApiSource) != nullptr) task_.request_run();
}

std::vector<RegisterWrite> ApiPrefixList::encode_list(std::span<const Prefix> prefixes) const {
  std::vector<RegisterWrite> writes;
  while (!prefixes.empty()) {
    const size_t count = std::min(prefixes.size(), kListPartPrefixCount);
    writes.push_back({format_part_key(writes.size()), pack_prefixes(prefixes.first(count))});
    prefixes = prefixes.subspan(count);
  }
  const size_t part_count = writes.size();
  while (registers_.find_register(format_part_key(writes.size())) != nullptr)
    writes.push_back({format_part_key(writes.size())});
  writes.push_back({std::string(kListHeadKey), std::to_string(part_count)});
  return writes;
}

Result<> ApiPrefixList::replace_prefixes(Version version, std::span<const Prefix> prefixes,
                                         RegisterStore::WriteCallback on_done) {
  if (prefixes.size() > kMaxPublishedPrefixCount) {
    return make_error(ErrorCode::kTooLarge, "{} prefixes exceed the limit of {}", prefixes.size(),
                      kMaxPublishedPrefixCount);
  }
  return registers_.write(version, encode_list(prefixes), std::move(on_done));
}

Result<> ApiPrefixList::change_prefixes(Version version, std::span<const Prefix> added,
                                        std::span<const Prefix> withdrawn,
                                        RegisterStore::WriteCallback on_done) {
  if (added.size() + withdrawn.size() > kMaxChangedPrefixCount) {
    return make_error(ErrorCode::kTooLarge,
                      "{} changed prefixes exceed the limit of {}; replace the whole list instead",
                      added.size() + withdrawn.size(), kMaxChangedPrefixCount);
  }
  if (const wire::Register* head = registers_.find_register(kListHeadKey);
      head != nullptr && get_version(*head) > version) {
    return make_error(ErrorCode::kConflict, "the list was replaced after this request's version");
  }
  std::vector<RegisterWrite> writes;
  for (const Prefix& prefix : added)
    writes.push_back({fmt::format("{}{}", kChangeRegisters, prefix), std::string(kAddedValue)});
  for (const Prefix& prefix : withdrawn)
    writes.push_back({fmt::format("{}{}", kChangeRegisters, prefix), "withdrawn"});
  const auto is_new = [&](const RegisterWrite& write) {
    return registers_.find_register(write.key) == nullptr;
  };
  if (std::ranges::distance(select_registers(registers_, kChangeRegisters)) >=
          kMaxChangeRegisterCount &&
      std::ranges::any_of(writes, is_new)) {
    return make_error(ErrorCode::kTooLarge,
                      "{} prefixes were changed singly; replace the whole list instead",
                      kMaxChangeRegisterCount);
  }
  // After the loss of every disk, only the other members have the list. The lowest version lets
  // any register that still turns up take precedence.
  if (const Publication* published = exchange_.find_own_publication(kApiSource);
      published != nullptr && select_registers(registers_, kPrefixRegisters).empty()) {
    std::ignore = registers_.write({1, 0}, encode_list(join_chunks(published->chunks)), nullptr);
  }
  return registers_.write(version, std::move(writes), std::move(on_done));
}

// Returns false while replication has delivered only some parts.
bool ApiPrefixList::read_list_parts(const wire::Register& head, Snapshot& snapshot) const {
  const uint64_t part_count = parse_unsigned(head.value(), UINT16_MAX).value_or(0);
  for (size_t index = 0; index < part_count; ++index) {
    const wire::Register* part = registers_.find_register(format_part_key(index));
    if (part == nullptr || get_version(*part) != get_version(head)) return false;
    snapshot.parts.push_back(part->value());
  }
  return true;
}

// Returns nullopt if this replica knows nothing that the current publication lacks.
std::optional<ApiPrefixList::Snapshot> ApiPrefixList::take_snapshot() {
  Snapshot snapshot;
  for (const auto& entry : select_registers(registers_, kPrefixRegisters))
    snapshot.time_us = std::max(snapshot.time_us, entry.second.time_us());
  const Publication* published = exchange_.find_own_publication(kApiSource);
  const bool is_signed = published != nullptr && published->signing_key;
  if (is_signed && snapshot.time_us < published->content.time_us()) return std::nullopt;

  const wire::Register* head = registers_.find_register(kListHeadKey);
  Version list_version = head != nullptr ? get_version(*head) : Version{};
  // Without a quorum, the publication may have confirmed changes that these registers lack.
  const bool is_complete = snapshot.time_us != 0 && registers_.is_caught_up() && has_quorum_();
  if (!is_complete && snapshot.time_us != 0)
    quorum_timer_ = loop_.schedule(kQuorumPollInterval, [this] { task_.request_run(); });
  if (!is_complete && published != nullptr &&
      list_version.time_us <= published->content.time_us()) {
    if (is_signed && snapshot.time_us == published->content.time_us()) return std::nullopt;
    snapshot.chunks = published->chunks;
    list_version = {published->content.time_us(), UINT64_MAX};
  } else if (head != nullptr && !read_list_parts(*head, snapshot)) {
    return std::nullopt;
  }
  for (const auto& [key, entry] : select_registers(registers_, kChangeRegisters)) {
    const Result<Prefix> prefix = parse_prefix(key.substr(kChangeRegisters.size()));
    if (prefix && get_version(entry) > list_version)
      snapshot.changes[*prefix] = entry.value() == kAddedValue;
  }
  return snapshot;
}

void ApiPrefixList::start_publication(std::function<void()> on_done) {
  const auto snapshot = std::make_shared<std::optional<Snapshot>>(take_snapshot());
  if (!*snapshot) return on_done();
  const auto build_chunks = [snapshot] {
    auto& [parts, chunks, changes, time_us] = **snapshot;
    std::vector<Prefix> prefixes = join_chunks(chunks);
    for (const std::string& part : parts) std::ignore = unpack_prefixes(part, prefixes);
    std::erase_if(prefixes,
                  [&](const Prefix& prefix) { return (*snapshot)->changes.contains(prefix); });
    const auto kept_count = std::ssize(prefixes);
    for (const auto& [prefix, is_added] : changes) {
      if (is_added) prefixes.push_back(prefix);
    }
    std::inplace_merge(prefixes.begin(), prefixes.begin() + kept_count, prefixes.end());
    chunks = split_into_chunks(prefixes);
  };
  run_in_background_(build_chunks, [this, snapshot, on_done = std::move(on_done)] {
    const Publication* published = exchange_.find_own_publication(kApiSource);
    // Another replica may have published a later change meanwhile.
    if (published == nullptr || !published->signing_key ||
        published->content.time_us() <= (*snapshot)->time_us) {
      is_publishing_ = true;
      const Result<> result = exchange_.publish_prefixes(kApiSource, (*snapshot)->time_us,
                                                         std::move((*snapshot)->chunks));
      is_publishing_ = false;
      result ? clear_warning("api_prefixes")
             : set_warning("api_prefixes",
                           "cannot publish the API's prefixes: " + result.error().message);
    }
    on_done();
  });
}

}  // namespace bifrost
