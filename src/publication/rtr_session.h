// The router's side of one RTR connection (RFC 8210, and RFC 6810 for version 0), without input,
// output or timers. Nothing of a transfer is returned before its End of Data.
#pragma once

#include <optional>
#include <string>

#include "publication/roa_table.h"

namespace bifrost {

// The global RPKI has about a fifth of this.
inline constexpr size_t kMaxRoaCount = 4'000'000;

class RtrSession {
 public:
  // `version` is 0 or 1. A cache may answer version 1 with 0.
  explicit RtrSession(uint8_t version) : version_(version) {}

  // Returns the next query: for the whole table at first, and then for its changes.
  std::string start_query();
  // Returns how many leading bytes it consumed. After an error, the session is unusable.
  Result<size_t> consume_input(std::string_view input);
  // Returns the answer to the query once it is complete. A Cache Reset gives no answer, and makes
  // is_query_due() true.
  std::optional<RoaTransfer> take_transfer() { return std::exchange(complete_transfer_, {}); }

  bool is_query_pending() const { return state_ != State::kIdle; }
  // True if the cache has announced changes that the last answer may lack.
  bool is_query_due() const { return is_query_due_ && state_ == State::kIdle; }

 private:
  enum class State : uint8_t { kIdle, kQueried, kTransferring };

  Result<> handle_pdu(std::string_view pdu);
  Result<> add_prefix(std::string_view body, bool is_ipv6);

  uint8_t version_;
  bool has_agreed_version_ = false;
  State state_ = State::kIdle;
  bool is_query_due_ = false;
  uint16_t session_id_ = 0;
  std::optional<uint32_t> serial_number_;  // Absent while the whole table is needed.
  RoaTransfer transfer_;
  std::optional<RoaTransfer> complete_transfer_;
};

}  // namespace bifrost
