#include "api/tokens.h"

#include <sodium.h>

#include <algorithm>

#include "common/files.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr size_t kMinTokenLength = 16;

std::array<uint8_t, 32> hash_token(std::string_view token) {
  std::array<uint8_t, 32> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(token.data()), token.size());
  return hash;
}

}  // namespace

std::string to_string(TokenRole role) {
  return role == TokenRole::kOperator ? "operator" : "read_only";
}

Result<std::string> parse_token(std::string_view text) {
  text = trim_file_text(text);
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (text.size() < kMinTokenLength || !std::ranges::all_of(text, is_visible)) {
    return make_input_error("a token must be at least {} ASCII characters without whitespace",
                            kMinTokenLength);
  }
  return std::string(text);
}

std::optional<std::string> parse_authorization(std::string_view authorization) {
  const size_t separator = authorization.find(' ');
  if (separator == std::string_view::npos ||
      normalize_text(authorization.substr(0, separator)) != "bearer") {
    return std::nullopt;
  }
  const Result<std::string> token = parse_token(authorization.substr(separator));
  return token ? std::optional(*token) : std::nullopt;
}

Result<std::string> read_token_file(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const std::string content, read_file(path, kMaxTokenBytes));
  Result<std::string> token = parse_token(content);
  if (!token) return make_input_error("{}: {}", path.string(), token.error().message);
  return token;
}

Result<TokenSet> TokenSet::load(const std::vector<TokenConfig>& configs) {
  TokenSet tokens;
  for (const TokenConfig& config : configs) {
    BIFROST_ASSIGN(const std::string token, read_token_file(config.file));
    if (const TokenConfig* other = tokens.find_token("Bearer " + token)) {
      return make_input_error("{}: tokens {} and {} have the same value", config.file.string(),
                              other->name, config.name);
    }
    tokens.entries_.push_back({hash_token(token), config});
  }
  return tokens;
}

const TokenConfig* TokenSet::find_token(std::string_view authorization) const {
  const std::optional<std::string> token = parse_authorization(authorization);
  if (!token) return nullptr;
  const auto entry = std::ranges::find(entries_, hash_token(*token), &Entry::hash);
  return entry == entries_.end() ? nullptr : &entry->config;
}

}  // namespace bifrost
