// The prefixes that operators publish through the API. The list lives in the member's registers, as
// the latest complete list and one register for each prefix that was added or withdrawn, so that
// changes at different replicas merge. Every replica publishes the result.
#pragma once

#include "common/register_store.h"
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

 private:
  // The list is `parts` or `chunks`, with the later `changes`.
  struct Snapshot {
    std::vector<std::string> parts;
    ChunkList chunks;
    std::map<Prefix, bool> changes;  // True: added.
    uint64_t time_us = 0;            // Of the latest register.
  };

  std::vector<RegisterWrite> encode_list(std::span<const Prefix> prefixes) const;
  bool read_list_parts(const wire::Register& head, Snapshot& snapshot) const;
  std::optional<Snapshot> take_snapshot();
  void start_publication(std::function<void()> on_done);

  EventLoop& loop_;
  BackgroundExecutor run_in_background_;
  RegisterStore& registers_;
  std::function<bool()> has_quorum_;
  PublicationExchange& exchange_;
  bool is_publishing_ = false;
  CoalescingTask task_;
  Timer quorum_timer_;
};

}  // namespace bifrost
