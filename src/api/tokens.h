// Bearer tokens of the HTTP API. A token's name is the actor in the audit log.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/access_scope.h"
#include "common/result.h"

namespace bifrost {

// Leaves room for the other headers of a request.
inline constexpr size_t kMaxTokenBytes = 12 << 10;

enum class TokenRole { kReadOnly, kOperator };

std::string to_string(TokenRole role);

// Whom a bearer token stands for, and what it may do.
struct Principal {
  std::string name;
  TokenRole role = TokenRole::kReadOnly;
  std::shared_ptr<const AccessScope> scope;       // Null: the whole member.
  std::optional<uint64_t> session_start_time_us;  // Of a session or a provider's token.
  bool is_from_provider = false;
};

struct TokenConfig : Principal {
  std::filesystem::path file;
};

// Strips a byte order mark and surrounding whitespace, and checks the length and characters.
Result<std::string> parse_token(std::string_view text);
// Returns the token in the value of an Authorization header.
std::optional<std::string> parse_authorization(std::string_view authorization);
Result<std::string> read_token_file(const std::filesystem::path& path);

class TokenSet {
 public:
  static Result<TokenSet> load(const std::vector<TokenConfig>& configs);

  // Takes the value of an Authorization header. Returns null unless it holds a known token. Only
  // hashes are compared, so the time taken reveals nothing about a token.
  const TokenConfig* find_token(std::string_view authorization) const;

 private:
  struct Entry {
    std::array<uint8_t, 32> hash;
    TokenConfig config;
  };
  std::vector<Entry> entries_;
};

}  // namespace bifrost
