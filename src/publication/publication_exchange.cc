#include "publication/publication_exchange.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <unordered_set>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// Together they bound what a peer can request, and how long a transfer delays a query.
constexpr Duration kSyncSendInterval = 50ms;
constexpr size_t kMaxSyncMessageBytes = 1 << 20;
constexpr size_t kMaxRequestedHashCount = 1024;
// After this, another peer that has the publication is asked.
constexpr Duration kFetchTimeout = 1s;
// A peer can invent the name of an orphaned source, so these must leave room for the real ones.
constexpr size_t kMaxOrphanedSourceCount = kMaxSourceCount / 2;

void report_invalid_publication(const Clock& clock, const NodeId& sender, const Error& error) {
  static FaultCounter counter("publications_refused_total",
                              "Publications or chunks from peers that were malformed, too large "
                              "or not signed by a known key.");
  counter.record(clock, "refused a publication from {}: {}", sender, error.message);
}

}  // namespace

PublicationExchange::PublicationExchange(EventLoop& loop, Transport& transport,
                                         RosterHolder& roster, Signer& signer)
    : loop_(loop),
      transport_(transport),
      roster_(roster),
      signer_(signer),
      send_task_(loop, kSyncSendInterval, [this](const auto& on_done) {
        send_messages();
        on_done();
      }) {
  transport.add_connection_handler(
      std::bind_front(&PublicationExchange::handle_connection_change, this));
  transport.set_handler(wire::Envelope::kPublicationSync,
                        [this](const NodeId& sender, wire::Envelope& message) {
                          handle_message(sender, *message.mutable_publication_sync());
                        });
  // The holder is still notifying its subscribers.
  roster.subscribe_to_members([this] { loop_.post([this] { verify_publications(); }); });
}

void PublicationExchange::restore_publications(std::vector<Publication> publications) {
  for (Publication& publication : publications) {
    for (const ChunkPointer& chunk : publication.chunks) chunks_[chunk->hash] = chunk;
    PublicationKey key = publication.get_key();
    publications_.emplace(std::move(key), std::move(publication));
  }
  verify_publications();
}

const Publication* PublicationExchange::find_own_publication(std::string_view source) const {
  const auto entry = publications_.find({get_local_node().asn, std::string(source)});
  return entry != publications_.end() ? &entry->second : nullptr;
}

bool PublicationExchange::has_announced(const NodeId& node, const Peer& peer) const {
  return node.asn != get_local_node().asn &&
         loop_.now() >= peer.connection_time + kAnnouncementTimeout +
                            2 * transport_.get_peer_status(node).value_or(PeerStatus()).round_trip;
}

bool PublicationExchange::has_read_other_member() const {
  const Asn asn = get_local_node().asn;
  if (fetches_.contains({asn, std::string(kApiSource)})) return false;
  const auto is_read = [this](const auto& entry) {
    return has_announced(entry.first, entry.second);
  };
  if (had_announcements_ || std::ranges::any_of(peers_, is_read)) return true;
  const Member* member = roster_.get()->find_member(asn);
  return member != nullptr && member->neighbors.empty();
}

void PublicationExchange::share_chunks(ChunkList& chunks) const {
  for (ChunkPointer& chunk : chunks) {
    if (ChunkPointer known = find_chunk(chunk->hash)) chunk = std::move(known);
  }
}

size_t PublicationExchange::count_own_prefixes() const {
  size_t prefix_count = 0;
  for (const auto& [key, publication] : select_publications(publications_, get_local_node().asn)) {
    for (const ChunkPointer& chunk : publication.chunks) prefix_count += chunk->prefix_count;
  }
  return prefix_count;
}

Result<> PublicationExchange::check_own_limits(std::string_view source, ChunkList chunks) const {
  share_chunks(chunks);
  Publication publication{.chunks = std::move(chunks)};
  publication.message.set_signer_asn(get_local_node().asn.value);
  publication.content.set_source(std::string(source));
  return check_limits(publication);
}

Result<> PublicationExchange::publish_prefixes(std::string_view source, uint64_t time_us,
                                               ChunkList chunks) {
  const Publication* current = find_own_publication(source);
  if (current == nullptr && chunks.empty()) return {};
  if (current != nullptr && current->signing_key &&
      std::ranges::equal(chunks, current->content.chunk_hashes(), {}, &PrefixChunk::hash)) {
    return {};
  }
  wire::Publication content;
  content.set_source(std::string(source));
  content.set_time_us(time_us);
  content.set_manager(get_local_node().name);
  return publish_content(std::move(content), std::move(chunks));
}

Result<> PublicationExchange::publish_content(wire::Publication content, ChunkList chunks) {
  share_chunks(chunks);
  for (const ChunkPointer& chunk : chunks) content.add_chunk_hashes(chunk->hash);
  const Publication* current = find_own_publication(content.source());
  const uint64_t time_us = content.time_us();
  // Members that have not seen the revocation of a key yet still compare versions. A version in the
  // future may be that of a thief.
  const uint64_t now_us = loop_.wall_now().time_since_epoch() / 1us;
  if (current != nullptr &&
      (current->signing_key || current->content.time_us() <= std::max(time_us, now_us))) {
    content.set_time_us(std::max(time_us, current->content.time_us()));
    content.set_revision(current->content.revision() + 1);
  }
  BIFROST_ASSIGN(
      Publication publication,
      parse_publication(signer_.sign(SignatureDomain::kPublication, content.SerializeAsString())));
  publication.chunks = std::move(chunks);
  BIFROST_TRY(check_limits(publication));
  if (!verify_publication(publication, *roster_.get()))
    return make_error(ErrorCode::kForbidden, "this manager's signing key is revoked");
  install_publication(std::move(publication), {});
  return {};
}

Result<> PublicationExchange::publish_keys(const wire::Signed& message) {
  BIFROST_ASSIGN(Publication publication, parse_publication(message));
  if (!publication.has_keys() || !verify_publication(publication, *roster_.get())) {
    return make_error(ErrorCode::kForbidden, "no CA that the roster lists for {} signed the keys",
                      publication.get_key().asn);
  }
  const auto current = publications_.find(publication.get_key());
  if (current == publications_.end() || current->second.is_superseded_by(publication))
    install_publication(std::move(publication), {});
  if (has_unapplied_keys_) verify_publications();
  return {};
}

void PublicationExchange::handle_connection_change(const NodeId& node, bool is_connected) {
  if (node.role != Role::kManager) return;
  if (const auto peer = peers_.extract(node))
    had_announcements_ |= has_announced(node, peer.mapped());
  for (Fetch& fetch : fetches_ | std::views::values) {
    if (std::erase(fetch.holders, node) > 0) fetch.deadline = TimePoint::min();
  }
  if (is_connected) {
    Peer& peer = peers_[node];
    peer.connection_time = loop_.now();
    for (const PublicationKey& key : publications_ | std::views::keys)
      peer.unsent_keys.insert(peer.unsent_keys.end(), key);
  }
  if (!publications_.empty() || !fetches_.empty()) send_task_.request_run();
}

void PublicationExchange::handle_message(const NodeId& sender, wire::PublicationSync& message) {
  if (!peers_.contains(sender)) return;
  std::vector<Publication> publications;
  for (wire::Signed& signed_message : *message.mutable_publications()) {
    Result<Publication> publication = parse_publication(std::move(signed_message));
    if (!publication) return report_invalid_publication(loop_, sender, publication.error());
    publications.push_back(std::move(*publication));
  }
  // The prefixes may need the keys, which all apply in one change of the roster.
  const auto prefix_publications = std::ranges::partition(publications, &Publication::has_keys);
  for (const std::span<Publication> part :
       {std::span(publications.begin(), prefix_publications.begin()),
        std::span(prefix_publications.begin(), publications.end())}) {
    for (Publication& publication : part) {
      if (const Result<> result = receive_publication(sender, std::move(publication)); !result)
        report_invalid_publication(loop_, sender, result.error());
    }
    if (has_unapplied_keys_) verify_publications();
  }
  Peer& peer = peers_.at(sender);
  if (message.requests_all()) {
    for (const PublicationKey& key : publications_ | std::views::keys) peer.unsent_keys.insert(key);
  }
  if (const auto& hashes = message.requested_hashes(); !hashes.empty()) {
    peer.unanswered_hashes.emplace(
        hashes.begin(), hashes.begin() + std::min(hashes.size(), int{kMaxRequestedHashCount}));
  }
  message.is_response() ? receive_chunks(sender, message) : complete_fetches();
  if (!fetches_.empty() || !peer.unsent_keys.empty() || peer.unanswered_hashes)
    send_task_.request_run();
}

Result<> PublicationExchange::receive_publication(const NodeId& sender, Publication publication) {
  const PublicationKey key = publication.get_key();
  const auto current = publications_.find(key);
  if (current != publications_.end() && !current->second.is_superseded_by(publication)) {
    // Its sender would ignore the same publication.
    if (current->second.message.payload() == publication.message.payload())
      peers_.at(sender).unsent_keys.erase(key);
    return {};
  }
  const auto fetch = fetches_.find(key);
  if (fetch != fetches_.end() && !fetch->second.publication.is_superseded_by(publication)) {
    std::vector<NodeId>& holders = fetch->second.holders;
    if (fetch->second.publication.message.payload() == publication.message.payload() &&
        std::ranges::count(holders, sender) == 0) {
      holders.insert(holders.begin(), sender);
    }
    return {};
  }
  if (!verify_publication(publication, *roster_.get())) {
    peers_.at(sender).has_unverified_publication = true;
    if (key.asn == get_local_node().asn && !publication.has_keys()) {
      if (current == publications_.end()) schedule_withdrawal(key.source);
      if (current == publications_.end() || !current->second.signing_key) return {};
    }
    return make_error(ErrorCode::kForbidden, "no known key of {} signed source {}", key.asn,
                      key.source);
  }
  for (int index = 0; const std::string& hash : publication.content.chunk_hashes())
    publication.chunks[index++] = find_chunk(hash);
  BIFROST_TRY(check_limits(publication));
  if (publication.has_keys()) {
    install_publication(std::move(publication), {sender});
  } else {
    fetches_.insert_or_assign(key, Fetch{std::move(publication), {sender}});
  }
  return {};
}

// The peer enforces a list under a former key of the local member until any other one replaces it.
// The empty list has the lowest version, so it replaces none under a valid key.
void PublicationExchange::schedule_withdrawal(const std::string& source) {
  if (withdrawal_timers_.contains(source) || withdrawal_timers_.size() >= kMaxOrphanedSourceCount)
    return;
  withdrawal_timers_[source] = loop_.schedule(kOrphanedSourceTimeout, [this, source] {
    const auto own_publications = select_publications(publications_, get_local_node().asn);
    if (find_own_publication(source) != nullptr ||
        std::cmp_greater_equal(std::ranges::distance(own_publications), kMaxOrphanedSourceCount)) {
      return;
    }
    wire::Publication content;
    content.set_source(source);
    content.set_manager(get_local_node().name);
    if (publish_content(std::move(content), {}))
      spdlog::warn("withdrew the prefixes of source {}, whose signing key is lost", source);
  });
}

void PublicationExchange::receive_chunks(const NodeId& sender, wire::PublicationSync& message) {
  std::set<std::string> requested_hashes = std::exchange(peers_.at(sender).requested_hashes, {});
  ChunkList received;
  for (std::string& bytes : *message.mutable_chunks()) {
    const Result<ChunkPointer> chunk = parse_chunk(std::move(bytes));
    if (!chunk) report_invalid_publication(loop_, sender, chunk.error());
    if (!chunk || requested_hashes.erase((*chunk)->hash) == 0) break;
    if (!find_chunk((*chunk)->hash)) chunks_[(*chunk)->hash] = *chunk;
    received.push_back(*chunk);
  }
  for (Fetch& fetch : fetches_ | std::views::values) {
    for (int index = 0; ChunkPointer & chunk : fetch.publication.chunks) {
      const std::string& hash = fetch.publication.content.chunk_hashes(index++);
      if (!chunk) chunk = find_chunk(hash);
    }
    // After an empty response, the timeout spaces the requests.
    if (!received.empty() && !fetch.holders.empty() && fetch.holders.back() == sender)
      fetch.deadline = TimePoint::min();
  }
  std::erase_if(fetches_, [&](const auto& entry) {
    const Result<> result = check_limits(entry.second.publication);
    if (!result) report_invalid_publication(loop_, sender, result.error());
    return !result;
  });
  complete_fetches();
}

void PublicationExchange::complete_fetches() {
  std::vector<Fetch> completed;
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    if (std::ranges::count(entry->second.publication.chunks, nullptr) == 0) {
      completed.push_back(std::move(fetches_.extract(entry++).mapped()));
    } else {
      ++entry;
    }
  }
  for (Fetch& fetch : completed) install_publication(std::move(fetch.publication), fetch.holders);
}

// Counts the member's sources and prefixes as they will be after its fetches.
Result<> PublicationExchange::check_limits(const Publication& publication) const {
  const Asn asn = publication.get_key().asn;
  std::map<std::string_view, const Publication*> sources;
  for (const auto& [key, current] : select_publications(publications_, asn))
    sources[key.source] = &current;
  for (auto entry = fetches_.lower_bound({asn}); entry != fetches_.end() && entry->first.asn == asn;
       ++entry) {
    sources[entry->first.source] = &entry->second.publication;
  }
  sources[publication.content.source()] = &publication;
  std::unordered_set<const PrefixChunk*> chunks;
  size_t prefix_count = 0;
  for (const Publication* each : sources | std::views::values) {
    for (const ChunkPointer& chunk : each->chunks) {
      if (chunk && chunks.insert(chunk.get()).second) prefix_count += chunk->prefix_count;
    }
  }
  // A stolen signing key must not be able to block its own revocation.
  if (publication.has_keys() ||
      (sources.size() <= kMaxSourceCount && prefix_count <= kMaxPublishedPrefixCount)) {
    return {};
  }
  return make_error(ErrorCode::kTooLarge,
                    "{} publishes {} prefixes from {} sources, but the limits are {} and {}", asn,
                    prefix_count, sources.size(), kMaxPublishedPrefixCount, kMaxSourceCount);
}

ChunkPointer PublicationExchange::find_chunk(const std::string& hash) const {
  const auto entry = chunks_.find(hash);
  return entry != chunks_.end() ? entry->second.lock() : nullptr;
}

void PublicationExchange::install_publication(Publication publication,
                                              const std::vector<NodeId>& holders) {
  const PublicationKey key = publication.get_key();
  has_unapplied_keys_ |= publication.has_keys();
  if (const auto fetch = fetches_.find(key);
      fetch != fetches_.end() && !publication.is_superseded_by(fetch->second.publication)) {
    fetches_.erase(fetch);
  }
  for (const ChunkPointer& chunk : publication.chunks) chunks_[chunk->hash] = chunk;
  publications_.insert_or_assign(key, std::move(publication));
  if (chunks_.size() > 2 * swept_chunk_count_) {
    std::erase_if(chunks_, [](const auto& entry) { return entry.second.expired(); });
    swept_chunk_count_ = chunks_.size();
  }
  for (auto& [node, peer] : peers_) {
    if (std::ranges::count(holders, node) == 0) peer.unsent_keys.insert(key);
  }
  send_task_.request_run();
  for (const ChangeHandler& handler : handlers_) handler(key);
}

void PublicationExchange::update_keys() {
  std::multimap<Asn, KeyUpdate> keys;
  for (auto& [key, publication] : publications_) {
    if (publication.has_keys() && verify_publication(publication, *roster_.get_base()))
      keys.emplace(key.asn, *publication.key_update);
  }
  if (keys == roster_.get_published_state().keys) return;
  PublishedState state = roster_.get_published_state();
  state.keys = std::move(keys);
  roster_.set_published_state(std::move(state));
}

// For a new roster or new keys.
void PublicationExchange::verify_publications() {
  has_unapplied_keys_ = false;
  update_keys();
  const auto roster = roster_.get();
  std::vector<PublicationKey> changed_keys;
  for (auto entry = publications_.begin(); entry != publications_.end();) {
    auto& [key, publication] = *entry;
    const bool had_key = publication.signing_key.has_value();
    const bool is_member = roster->find_member(key.asn) != nullptr;
    const bool has_key =
        publication.has_keys() ? had_key : verify_publication(publication, *roster);
    if (!is_member || has_key != had_key) changed_keys.push_back(key);
    entry = is_member ? std::next(entry) : publications_.erase(entry);
  }
  std::erase_if(fetches_, [&](auto& entry) {
    Publication publication = entry.second.publication;
    return !verify_publication(publication, *roster);
  });
  for (Peer& peer : peers_ | std::views::values) {
    if (!std::exchange(peer.has_unverified_publication, false)) continue;
    peer.is_resend_needed = true;
    send_task_.request_run();
  }
  for (const PublicationKey& key : changed_keys) {
    for (const ChangeHandler& handler : handlers_) handler(key);
  }
}

void PublicationExchange::send_messages() {
  auto requests = assign_fetches();
  for (auto& [node, peer] : peers_) {
    const auto request = requests.find(node);
    if (request == requests.end() && peer.unsent_keys.empty() && !peer.unanswered_hashes &&
        !peer.is_resend_needed) {
      continue;
    }
    Peer remainder = peer;
    wire::Envelope envelope;
    wire::PublicationSync& message = *envelope.mutable_publication_sync() =
        build_message(node, remainder);
    if (request != requests.end()) {
      remainder.requested_hashes = std::move(request->second);
      for (const std::string& hash : remainder.requested_hashes) message.add_requested_hashes(hash);
    }
    const bool is_sent = transport_.send(node, envelope);
    if (is_sent) {
      static auto& sent_bytes = get_counter("publication_sent_bytes_total",
                                            "Bytes of publications and chunks sent to peers.");
      sent_bytes.Increment(double(envelope.ByteSizeLong()));
      peer = std::move(remainder);
    }
    if (!is_sent || !peer.unsent_keys.empty()) send_task_.request_run();
  }
  if (!fetches_.empty())
    fetch_timer_ = loop_.schedule(kFetchTimeout, [this] { send_task_.request_run(); });
}

// Asks the holders in turn, so that one which withholds chunks only delays a fetch.
std::map<NodeId, std::set<std::string>> PublicationExchange::assign_fetches() {
  std::erase_if(fetches_, [](const auto& entry) { return entry.second.holders.empty(); });
  std::map<NodeId, std::set<std::string>> requests;
  for (Fetch& fetch : fetches_ | std::views::values) {
    if (fetch.deadline > loop_.now()) continue;
    const auto holder = std::ranges::find_if(fetch.holders, [&](const NodeId& node) {
      return peers_.at(node).requested_hashes.empty() &&
             (!requests.contains(node) || requests.at(node).size() < kMaxRequestedHashCount);
    });
    if (holder == fetch.holders.end()) continue;
    std::set<std::string>& hashes = requests[*holder];
    for (int index = 0; const ChunkPointer& chunk : fetch.publication.chunks) {
      const std::string& hash = fetch.publication.content.chunk_hashes(index++);
      if (!chunk && hashes.size() < kMaxRequestedHashCount) hashes.insert(hash);
    }
    std::rotate(holder, std::next(holder), fetch.holders.end());
    fetch.deadline = loop_.now() + kFetchTimeout;
  }
  return requests;
}

// Removes from `peer` what the message contains.
wire::PublicationSync PublicationExchange::build_message(const NodeId& node, Peer& peer) {
  wire::PublicationSync message;
  message.set_requests_all(std::exchange(peer.is_resend_needed, false));
  size_t byte_count = 0;
  // In descending order, a member's keys precede the prefixes that they sign.
  while (!peer.unsent_keys.empty() && byte_count < kMaxSyncMessageBytes) {
    const auto entry =
        publications_.find(peer.unsent_keys.extract(std::prev(peer.unsent_keys.end())).value());
    if (entry == publications_.end()) continue;
    // A member that has lost its keys learns from these what it must replace.
    const bool is_orphaned = entry->first.asn == node.asn && node.asn != get_local_node().asn &&
                             !entry->second.chunks.empty();
    if (!entry->second.signing_key && !is_orphaned) continue;
    *message.add_publications() = entry->second.message;
    byte_count += entry->second.message.ByteSizeLong();
  }
  if (const auto hashes = std::exchange(peer.unanswered_hashes, {})) {
    message.set_is_response(true);
    for (const std::string& hash : *hashes) {
      const ChunkPointer chunk = find_chunk(hash);
      if (!chunk) continue;
      message.add_chunks(chunk->bytes);
      byte_count += chunk->bytes.size();
      if (byte_count >= kMaxSyncMessageBytes) break;
    }
  }
  return message;
}

}  // namespace bifrost
