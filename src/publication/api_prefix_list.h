// The prefixes that operators publish through the API. The list lives in the member's registers, as
// the latest complete list and one register for each prefix that was added or withdrawn, so that
// changes at different replicas merge. Every replica publishes the result.
//
// A publication's time states what it contains. Only a replica with a quorum advances it, to the
// version of a marker register that the quorum has confirmed. Any other replica changes the current
// publication, keeps its time and lists its changes in it, so a stale list never replaces a later
// one. A quorum that lacks a publication's marker has lost registers, and adopts that list.
#pragma once

#include "common/register_store.h"
#include "publication/api_list_update.h"
#include "publication/publication_exchange.h"

namespace bifrost {

inline constexpr size_t kMaxChangedPrefixCount = 4096;  // In one change_prefixes().

class ApiPrefixList {
 public:
  // Construct before `registers` starts. `has_quorum` tells whether they can confirm a write.
  ApiPrefixList(EventLoop& loop, BackgroundExecutor run_in_background, RegisterStore& registers,
                std::function<bool()> has_quorum, PublicationExchange& exchange);

  // Both behave like RegisterStore::write(). `prefixes` is sorted and distinct.
  Result<> replace_prefixes(Version version, std::span<const Prefix> prefixes,
                            RegisterStore::WriteCallback on_done);
  Result<> change_prefixes(Version version, std::span<const Prefix> added,
                           std::span<const Prefix> withdrawn, RegisterStore::WriteCallback on_done);
  // True when every change has been published, as far as it can be.
  bool is_current() const { return task_.is_idle(); }
  // True from a change of the list's registers until the end of the run that has read it.
  bool has_unpublished_changes() const { return processed_change_count_ != change_count_; }
  // True while another member may hold, or holds, a list of this member that the registers lack.
  bool awaits_adoption() const;
  // Has an error while the registers' list is not in force.
  const Result<>& get_publication_result() const { return publication_result_; }

 private:
  using Callback = std::function<void()>;

  std::vector<RegisterWrite> encode_list(std::span<const Prefix> prefixes) const;
  Result<> check_additions(std::span<const Prefix> added, std::span<const Prefix> withdrawn);
  const Publication* find_publication() const { return exchange_.find_own_publication(kApiSource); }
  std::string get_publication_payload() const;
  Version get_list_version() const;
  std::vector<ApiListChange> read_changes() const;
  std::optional<ApiListUpdate> read_list() const;
  bool has_registers_of(const wire::Publication& content) const;
  void merge_published_changes();
  void adopt_publication();

  bool can_confirm() const;
  void poll_quorum();
  void start_publication(Callback on_done);
  void publish_confirmed_list(const Callback& on_done);
  void write_marker(const ChunkList& chunks, uint64_t change_count, const Callback& on_done);
  void set_confirmed(uint64_t change_count);
  void publish_unconfirmed_list(const Callback& on_done);
  void compute_in_background(std::optional<ApiListUpdate> update, const Callback& on_done,
                             std::function<void(ApiListUpdate& update)> on_computed);
  bool is_published(const ChunkList& chunks) const;
  void publish_list(wire::Publication content, ChunkList chunks);
  void set_publication_result(Result<> result);

  EventLoop& loop_;
  BackgroundExecutor run_in_background_;
  RegisterStore& registers_;
  std::function<bool()> has_quorum_;
  PublicationExchange& exchange_;
  bool is_publishing_ = false;
  std::string base_payload_;   // Of the publication at the start of the current run.
  uint64_t change_count_ = 1;  // Of the list's registers.
  uint64_t confirmed_change_count_ = 0;
  uint64_t processed_change_count_ = change_count_;
  bool has_unpublished_list_ = false;  // From replace_prefixes().
  std::vector<Prefix> unpublished_additions_;
  Result<> publication_result_;
  CoalescingTask task_;
  Timer quorum_timer_;
};

}  // namespace bifrost
