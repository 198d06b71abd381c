#include "api/api_config.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using testing::HasSubstr;

Result<> check_settings(const std::string& settings) {
  const TomlTable root =
      parse_toml(
          "[api]\n" + settings + "\n[[api.tokens]]\nname = 'a'\nrole = 'operator'\nfile = 'a'",
          "manager.toml")
          .value();
  read_api_config(root);
  return root.finish();
}

TEST(ApiConfigTest, RequiresTlsBeyondLoopback) {
  EXPECT_TRUE(check_settings(""));
  EXPECT_TRUE(check_settings("listen = '[::1]:80'"));
  EXPECT_THAT(check_settings("listen = '0.0.0.0:80'").error().message, HasSubstr("manager.toml:2"));
  EXPECT_FALSE(check_settings("listen = '[::]:80'"));
  EXPECT_TRUE(check_settings("listen = '[::]:80'\nallow_plaintext = true"));
  EXPECT_TRUE(check_settings("listen = '[::]:80'\ncertificate_file = 'c'\nkey_file = 'k'"));
  EXPECT_FALSE(check_settings("certificate_file = 'c'"));
}

TEST(ApiConfigTest, RefusesScopesAndProvidersThatWouldGrantTooMuch) {
  const std::string token = "[[api.tokens]]\nname = 'c'\nrole = 'operator'\nfile = 'c'\n";
  EXPECT_TRUE(check_settings(token + "prefixes = '198.18.0.1'\nmax_targets = 2"));
  EXPECT_THAT(check_settings(token + "prefixes = []").error().message, HasSubstr("is empty"));
  EXPECT_FALSE(check_settings(token + "prefix = ['198.18.0.0/24']"));
  EXPECT_FALSE(check_settings(token + "max_targets = 2"));

  const std::string grant = "\n[[api.oidc.grants]]\nvalue = 'noc'\nrole = 'operator'\n";
  const std::string oidc = "[api.oidc]\nclient_id = 'b'\nissuer = ";
  EXPECT_TRUE(check_settings(oidc + "'https://sso.example/realms/a'" + grant));
  EXPECT_TRUE(check_settings(oidc + "'http://127.0.0.1:1'" + grant + "prefixes_claim = 'p'"));
  EXPECT_FALSE(check_settings(oidc + "'http://sso.example'" + grant));
  EXPECT_FALSE(check_settings(oidc + "'https://sso.example'"));
  EXPECT_FALSE(check_settings(oidc + "'https://sso.example'\nscope = 'email'" + grant));
  EXPECT_FALSE(check_settings(oidc + "'https://sso.example'" + grant + "prefixes_claim = ''"));
}

class TokenSetTest : public testing::Test {
 protected:
  TokenConfig write_token(const std::string& name, std::string_view content) {
    TokenConfig config{{name, TokenRole::kOperator}, directory_.get_path() / name};
    EXPECT_TRUE(write_file_atomically(config.file, content));
    return config;
  }

  TemporaryDirectory directory_;
};

TEST_F(TokenSetTest, FindsOnlyExactToken) {
  const TokenSet tokens =
      TokenSet::load({write_token("noc", "\xEF\xBB\xBFsecret-0123456789\r\n")}).value();
  ASSERT_TRUE(tokens.find_token("bearer  secret-0123456789"));
  for (const char* header : {"", "Bearer ", "secret-0123456789", "Basic secret-0123456789",
                             "Bearer secret-012345678", "Bearer SECRET-0123456789"}) {
    EXPECT_FALSE(tokens.find_token(header)) << header;
  }
}

TEST_F(TokenSetTest, RejectsWeakAndAmbiguousTokens) {
  EXPECT_THAT(TokenSet::load({write_token("empty", "\n")}).error().message,
              HasSubstr("at least 16"));
  EXPECT_THAT(
      TokenSet::load({write_token("a", "secret-0123456789"), write_token("b", "secret-0123456789")})
          .error()
          .message,
      HasSubstr("same value"));
}

TEST(ApiConfigTest, TokenCannotActAsTheManager) {
  const TomlTable root =
      parse_toml("[[api.tokens]]\nname = 'bifrost'\nrole = 'operator'\nfile = 'a'", "manager.toml")
          .value();
  EXPECT_EQ(read_api_config(root).tokens.at(0).name, "token:bifrost");
}

}  // namespace
}  // namespace bifrost
