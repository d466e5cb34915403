#include "access/credentials.h"

namespace rangewell::access {

uint64_t Keys::pool_id() const {
  if (!token) return 0;
  const Result<Claims> claims = Claims::Parse(token->claims);
  return claims.ok() ? claims->pool_id : 0;
}

std::shared_ptr<const Keys> KeysOf(const CredentialsPtr& credentials) {
  return credentials ? credentials->keys() : std::make_shared<const Keys>();
}

Result<Grant> CheckToken(const CredentialsPtr& credentials, std::string_view text) {
  const auto keys = KeysOf(credentials);
  if (!keys->secrets) return Grant::Everything();
  const Result<Token> token = Token::Parse(text);
  if (!token.ok()) return Status(Code::kDenied, token.status().message());
  const auto expected = keys->secrets->Expect(token->claims);
  if (!expected.ok()) return expected.status();
  if (!SameMac(expected->key, token->key)) return Status(Code::kDenied, "the token has been altered");
  return expected->grant;
}

}  // namespace rangewell::access
