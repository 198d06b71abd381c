// Floods the members' publications between connected managers. A manager passes on what a member
// has signed, whether or not it finds the prefixes valid. Without a change, nothing is sent.
#pragma once

#include <set>
#include <unordered_map>

#include "common/transport.h"
#include "publication/coalescing_task.h"
#include "publication/publication.h"
#include "roster/signature.h"

namespace bifrost {

inline constexpr size_t kMaxSourceCount = 128;  // Of one member.
// No message says that a peer has announced all of its publications, which it does on connecting.
inline constexpr Duration kAnnouncementTimeout = 2s;
// A source whose signing key is lost has this long to publish again before its list is withdrawn.
inline constexpr Duration kOrphanedSourceTimeout = 10min;

class PublicationExchange {
 public:
  // Runs after the publication of `key` was added, replaced or removed, or has lost its key.
  using ChangeHandler = std::function<void(const PublicationKey& key)>;

  // Construct before the loop runs. Keeps the key updates of `roster` current.
  PublicationExchange(EventLoop& loop, Transport& transport, RosterHolder& roster, Signer& signer);

  // Adds this manager's stored publications. Call before subscribe().
  void restore_publications(std::vector<Publication> publications);
  void subscribe(ChangeHandler handler) { handlers_.push_back(std::move(handler)); }

  // All are complete.
  const PublicationMap& get_publications() const { return publications_; }
  const Publication* find_own_publication(std::string_view source) const;
  // True if a manager is connected, and every publication that one has announced is complete.
  bool is_synchronized() const { return !peers_.empty() && fetches_.empty(); }
  // True once another member has had the time to announce its copies of the local member's
  // publications, and they are complete. Also true for a member without neighbors.
  bool has_read_other_member() const;
  const NodeId& get_local_node() const { return transport_.get_local_node(); }

  // Signs and sends the local member's `chunks`, unless they are published already. The version's
  // time is `time_us`, or that of the current publication if it is later.
  Result<> publish_prefixes(std::string_view source, uint64_t time_us, ChunkList chunks);
  // The same for any `content` without revision and hashes, also if its chunks are published.
  Result<> publish_content(wire::Publication content, ChunkList chunks);
  // At least the number that counts toward kMaxPublishedPrefixCount.
  size_t count_own_prefixes() const;
  // Fails if the limits would keep publish_prefixes() from publishing `chunks`.
  Result<> check_own_limits(std::string_view source, ChunkList chunks) const;
  // For a message that is signed already. Fails for an invalid one, and ignores an outdated one.
  Result<> publish_keys(const wire::Signed& message);

 private:
  struct Peer {
    TimePoint connection_time;
    std::set<PublicationKey> unsent_keys;
    std::optional<std::vector<std::string>> unanswered_hashes;  // Of its request.
    std::set<std::string> requested_hashes;                     // Empty without a pending request.
    bool has_unverified_publication = false;  // A later roster or key may make it valid.
    bool is_resend_needed = false;
  };
  struct Fetch {
    Publication publication;
    std::vector<NodeId> holders;  // The last one was asked last.
    TimePoint deadline = TimePoint::min();
  };

  void handle_connection_change(const NodeId& node, bool is_connected);
  void handle_message(const NodeId& sender, wire::PublicationSync& message);
  Result<> receive_publication(const NodeId& sender, Publication publication);
  void schedule_withdrawal(const std::string& source);
  void receive_chunks(const NodeId& sender, wire::PublicationSync& message);
  void complete_fetches();
  Result<> check_limits(const Publication& publication) const;
  ChunkPointer find_chunk(const std::string& hash) const;
  void install_publication(Publication publication, const std::vector<NodeId>& holders);
  void share_chunks(ChunkList& chunks) const;
  bool has_announced(const NodeId& node, const Peer& peer) const;
  void update_keys();
  void verify_publications();

  void send_messages();
  std::map<NodeId, std::set<std::string>> assign_fetches();
  wire::PublicationSync build_message(const NodeId& node, Peer& peer);

  EventLoop& loop_;
  Transport& transport_;
  RosterHolder& roster_;
  Signer& signer_;
  PublicationMap publications_;
  std::map<PublicationKey, Fetch> fetches_;
  std::unordered_map<std::string, std::weak_ptr<const PrefixChunk>> chunks_;  // By hash.
  size_t swept_chunk_count_ = 0;
  bool has_unapplied_keys_ = false;
  bool had_announcements_ = false;  // From a peer that has disconnected since.
  std::map<NodeId, Peer> peers_;
  std::vector<ChangeHandler> handlers_;
  CoalescingTask send_task_;
  Timer fetch_timer_;
  std::map<std::string, Timer> withdrawal_timers_;  // By source.
};

}  // namespace bifrost
