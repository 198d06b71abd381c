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
// One per manager. Its version is that of the manager's latest confirmed publication.
constexpr std::string_view kMarkerRegisters = "prefixes/marker/";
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

RegisterWrite encode_change(const Prefix& prefix, bool is_added) {
  return {fmt::format("{}{}", kChangeRegisters, prefix),
          std::string(is_added ? kAddedValue : "withdrawn")};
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
      task_(loop, kApiPublicationInterval, [this](Callback on_done) {
        start_publication([this, count = change_count_, on_done = std::move(on_done)] {
          processed_change_count_ = count;
          on_done();
        });
      }) {
  registers.subscribe(std::string(kPrefixRegisters), [this](auto changes) {
    const auto is_marker = [](const wire::Register& entry) {
      return entry.key().starts_with(kMarkerRegisters);
    };
    if (std::ranges::all_of(changes, is_marker)) return;
    ++change_count_;
    task_.request_run();
  });
  exchange.subscribe([this](const PublicationKey& key) {
    if (!is_publishing_ && key.asn == exchange_.get_local_node().asn && key.source == kApiSource)
      task_.request_run();
  });
  if (find_publication() != nullptr) task_.request_run();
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
  if (exchange_.count_own_prefixes() + prefixes.size() > kMaxPublishedPrefixCount)
    BIFROST_TRY(exchange_.check_own_limits(kApiSource, split_into_chunks(prefixes)));
  for (const ApiListChange& change : read_changes()) {
    if (change.version > version &&
        change.is_added != std::ranges::binary_search(prefixes, change.prefix)) {
      return make_error(ErrorCode::kConflict, "{} was {} after this request's version",
                        change.prefix, change.is_added ? "added" : "withdrawn");
    }
  }
  BIFROST_TRY(registers_.write(version, encode_list(prefixes), std::move(on_done)));
  has_unpublished_list_ = true;
  return {};
}

Result<> ApiPrefixList::change_prefixes(Version version, std::span<const Prefix> added,
                                        std::span<const Prefix> withdrawn,
                                        RegisterStore::WriteCallback on_done) {
  if (added.size() + withdrawn.size() > kMaxChangedPrefixCount) {
    return make_error(ErrorCode::kTooLarge,
                      "{} changed prefixes exceed the limit of {}; replace the whole list instead",
                      added.size() + withdrawn.size(), kMaxChangedPrefixCount);
  }
  if (get_list_version() > version) {
    return make_error(ErrorCode::kConflict, "the list was replaced after this request's version");
  }
  std::vector<RegisterWrite> writes;
  for (const Prefix& prefix : added) writes.push_back(encode_change(prefix, true));
  for (const Prefix& prefix : withdrawn) writes.push_back(encode_change(prefix, false));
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
  BIFROST_TRY(check_additions(added, withdrawn));
  BIFROST_TRY(registers_.write(version, std::move(writes), std::move(on_done)));
  unpublished_additions_.insert(unpublished_additions_.end(), added.begin(), added.end());
  return {};
}

// Computes the resulting list only near the limit.
Result<> ApiPrefixList::check_additions(std::span<const Prefix> added,
                                        std::span<const Prefix> withdrawn) {
  if (task_.is_idle()) unpublished_additions_.clear();
  sort_and_deduplicate(unpublished_additions_);
  const size_t max_count =
      exchange_.count_own_prefixes() + unpublished_additions_.size() + added.size();
  if (added.empty() || max_count <= kMaxPublishedPrefixCount) return {};
  ApiListUpdate update;
  if (const Publication* published = find_publication()) update.chunks = published->chunks;
  for (const auto prefixes : {std::span<const Prefix>(unpublished_additions_), added}) {
    for (const Prefix& prefix : prefixes) update.changes.push_back({prefix, {}, true});
  }
  for (const Prefix& prefix : withdrawn) update.changes.push_back({prefix, {}, false});
  compute_update(update);
  return exchange_.check_own_limits(kApiSource, std::move(update.chunks));
}

std::string ApiPrefixList::get_publication_payload() const {
  const Publication* published = find_publication();
  return published != nullptr ? published->message.payload() : "";
}

Version ApiPrefixList::get_list_version() const {
  const wire::Register* head = registers_.find_register(kListHeadKey);
  return head != nullptr ? get_version(*head) : Version{};
}

// Returns those that follow the complete list.
std::vector<ApiListChange> ApiPrefixList::read_changes() const {
  const Version list_version = get_list_version();
  std::vector<ApiListChange> changes;
  for (const auto& [key, entry] : select_registers(registers_, kChangeRegisters)) {
    const Result<Prefix> prefix = parse_prefix(key.substr(kChangeRegisters.size()));
    if (prefix && get_version(entry) > list_version)
      changes.push_back({*prefix, get_version(entry), entry.value() == kAddedValue});
  }
  return changes;
}

// Returns nullopt while replication has delivered only some parts.
std::optional<ApiListUpdate> ApiPrefixList::read_list() const {
  ApiListUpdate update{.changes = read_changes()};
  const wire::Register* head = registers_.find_register(kListHeadKey);
  const uint64_t part_count =
      head != nullptr ? parse_unsigned(head->value(), UINT16_MAX).value_or(0) : 0;
  for (size_t index = 0; index < part_count; ++index) {
    const wire::Register* part = registers_.find_register(format_part_key(index));
    if (part == nullptr || get_version(*part) != get_version(*head)) return std::nullopt;
    update.parts.push_back(part->value());
  }
  return update;
}

// True if the local registers have every change on which the time of `content` rests.
bool ApiPrefixList::has_registers_of(const wire::Publication& content) const {
  if (get_list_version().time_us >= content.time_us()) return true;
  if (content.has_confirmed_time()) {
    const wire::Register* marker =
        registers_.find_register(fmt::format("{}{}", kMarkerRegisters, content.manager()));
    return marker != nullptr && marker->time_us() >= content.time_us();
  }
  // Release 923a3717 uses the time of its latest register.
  return std::ranges::any_of(
      select_registers(registers_, kPrefixRegisters),
      [&](const auto& entry) { return entry.second.time_us() == content.time_us(); });
}

// The other members relay the changes of a replica that reaches none of its own nodes.
void ApiPrefixList::merge_published_changes() {
  const Publication* published = find_publication();
  if (published == nullptr || !published->signing_key) return;
  for (const ApiListChange& change : decode_changes(published->content)) {
    if (registers_.check_version(change.version))
      registers_.merge_register(change.version, encode_change(change.prefix, change.is_added));
  }
}

// Call after a quorum's read. If the registers of the publication are missing even then, every disk
// with them was lost, and only the other members have the list.
void ApiPrefixList::adopt_publication() {
  const Publication* published = find_publication();
  if (published == nullptr || has_registers_of(published->content)) return;
  const wire::Publication& content = published->content;
  Version version{content.time_us(), UINT64_MAX};
  // Without a confirmed time, it can be the stale list of another replica.
  if (!published->signing_key || !registers_.check_version(version) ||
      (!content.has_confirmed_time() && content.manager() != exchange_.get_local_node().name)) {
    if (get_list_version() != Version{} || !select_registers(registers_, kMarkerRegisters).empty())
      return;
    version = {1, 0};  // Every register takes precedence.
  }
  std::ignore = registers_.write(version, encode_list(join_chunks(published->chunks)), nullptr);
}

bool ApiPrefixList::awaits_adoption() const {
  const Publication* published = find_publication();
  return !exchange_.has_read_other_member() ||
         (published != nullptr && !has_registers_of(published->content));
}

// After a restore, a neighbor may have a later list than any register.
bool ApiPrefixList::can_confirm() const {
  return registers_.is_caught_up() && has_quorum_() && exchange_.has_read_other_member();
}

void ApiPrefixList::poll_quorum() {
  quorum_timer_ = loop_.schedule(kQuorumPollInterval,
                                 [this] { can_confirm() ? task_.request_run() : poll_quorum(); });
}

void ApiPrefixList::start_publication(Callback on_done) {
  quorum_timer_.cancel();
  merge_published_changes();
  base_payload_ = get_publication_payload();
  if (!can_confirm()) return publish_unconfirmed_list(on_done);
  registers_.refresh([this, on_done = std::move(on_done)](bool has_quorum) {
    if (!has_quorum) return publish_unconfirmed_list(on_done);
    // The next run is requested, and the read may predate that publication's marker.
    if (get_publication_payload() != base_payload_) return on_done();
    adopt_publication();
    publish_confirmed_list(on_done);
  });
}

void ApiPrefixList::publish_confirmed_list(const Callback& on_done) {
  compute_in_background(read_list(), on_done, [=, this, count = change_count_](auto& update) {
    const Publication* published = find_publication();
    // A replica without a quorum lists its stale changes again in each new publication.
    if (!is_published(update.chunks) || !published->content.has_confirmed_time() ||
        (published->content.unconfirmed_changes_size() > 0 && count != confirmed_change_count_)) {
      return write_marker(update.chunks, count, on_done);
    }
    set_confirmed(count);
    set_publication_result({});
    on_done();
  });
}

// `chunks` is the registers' list at `change_count`.
void ApiPrefixList::write_marker(const ChunkList& chunks, uint64_t change_count,
                                 const Callback& on_done) {
  const std::string& name = exchange_.get_local_node().name;
  const Version version = registers_.create_version();
  wire::Publication content;
  content.set_time_us(version.time_us);
  content.set_manager(name);
  content.set_has_confirmed_time(true);
  const auto on_written = [=, this](const Result<WriteOutcome>& outcome) {
    if (!outcome || !outcome->is_confirmed()) return publish_unconfirmed_list(on_done);
    if (get_publication_payload() != base_payload_) return on_done();
    const auto finish = [=, this, count = change_count_](ChunkList final_chunks) {
      set_confirmed(count);
      publish_list(content, std::move(final_chunks));
      on_done();
    };
    if (change_count == change_count_) return finish(chunks);
    compute_in_background(read_list(), on_done,
                          [finish](ApiListUpdate& update) { finish(std::move(update.chunks)); });
  };
  if (!registers_.write(version, {{fmt::format("{}{}", kMarkerRegisters, name), ""}}, on_written))
    publish_unconfirmed_list(on_done);
}

void ApiPrefixList::set_confirmed(uint64_t change_count) {
  confirmed_change_count_ = change_count;
  if (change_count == change_count_) has_unpublished_list_ = false;
}

void ApiPrefixList::publish_unconfirmed_list(const Callback& on_done) {
  poll_quorum();
  if (get_publication_payload() != base_payload_) return on_done();
  const Publication* published = find_publication();
  const uint64_t list_time_us = get_list_version().time_us;
  // A time in the future may be that of a thief.
  const bool is_base =
      published != nullptr && published->content.time_us() >= list_time_us &&
      (published->signing_key || registers_.check_version({published->content.time_us()}));
  const bool has_registers = is_base && has_registers_of(published->content);
  // A request's version can precede the publication's time.
  const bool replaces_base = has_unpublished_list_ && has_registers;
  std::optional<ApiListUpdate> update =
      is_base && !replaces_base
          ? ApiListUpdate{.chunks = published->chunks, .changes = read_changes()}
          : read_list();
  if (!update) return on_done();
  update->lists_changes = true;
  wire::Publication& content = update->content;
  content.set_time_us(is_base ? published->content.time_us() : list_time_us);
  content.set_has_confirmed_time(!is_base);
  if (is_base) {
    if (published->signing_key || has_registers) {
      content.set_manager(published->content.manager());
      content.set_has_confirmed_time(published->content.has_confirmed_time());
    }
    std::map<Prefix, Version> versions;
    for (const ApiListChange& change : decode_changes(published->content))
      versions[change.prefix] = change.version;
    for (ApiListChange& change : update->changes) {
      change.is_applied = has_registers || change.version.time_us > content.time_us();
      change.is_published =
          versions.contains(change.prefix) && versions.at(change.prefix) == change.version;
    }
  }
  compute_in_background(std::move(update), on_done,
                        [=, this, count = change_count_](ApiListUpdate& result) {
                          if (count == change_count_) has_unpublished_list_ = false;
                          if (is_base && is_published(result.chunks) && !result.has_new_changes) {
                            set_publication_result({});
                          } else {
                            publish_list(std::move(result.content), std::move(result.chunks));
                          }
                          on_done();
                        });
}

// Calls `on_done` instead without an `update`, or if another publication has arrived. The missing
// part or that publication requests the next run.
void ApiPrefixList::compute_in_background(std::optional<ApiListUpdate> update,
                                          const Callback& on_done,
                                          std::function<void(ApiListUpdate& update)> on_computed) {
  if (!update) return on_done();
  const auto shared = std::make_shared<ApiListUpdate>(std::move(*update));
  run_in_background_([shared] { compute_update(*shared); },
                     [this, shared, on_done, on_computed = std::move(on_computed)] {
                       get_publication_payload() == base_payload_ ? on_computed(*shared)
                                                                  : on_done();
                     });
}

bool ApiPrefixList::is_published(const ChunkList& chunks) const {
  const Publication* published = find_publication();
  return published != nullptr && published->signing_key &&
         std::ranges::equal(chunks, published->content.chunk_hashes(), {}, &PrefixChunk::hash);
}

// An empty list is published too: the other members may hold one under the member's earlier keys.
void ApiPrefixList::publish_list(wire::Publication content, ChunkList chunks) {
  content.set_source(std::string(kApiSource));
  is_publishing_ = true;
  set_publication_result(exchange_.publish_content(std::move(content), std::move(chunks)));
  is_publishing_ = false;
}

void ApiPrefixList::set_publication_result(Result<> result) {
  publication_result_ = std::move(result);
  if (publication_result_) return clear_warning("api_prefixes");
  set_warning("api_prefixes",
              "cannot publish the API's prefixes: " + publication_result_.error().message);
}

}  // namespace bifrost
