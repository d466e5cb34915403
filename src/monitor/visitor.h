#pragma once

#include "access/credentials.h"
#include "monitor/http_server.h"

namespace rangewell::monitor {

// What the visitor would be allowed as a client.
inline access::Grant GrantOf(const Request& request, const access::CredentialsPtr& credentials) {
  constexpr std::string_view kScheme = "Bearer ";
  if (const auto keys = access::KeysOf(credentials); !keys->secrets)
    return !keys->only_user || keys->only_user == request.user ? access::Grant::Everything()
                                                               : access::Grant();
  if (!request.authorization.starts_with(kScheme)) return {};
  auto grant = access::CheckToken(credentials, request.authorization.substr(kScheme.size()));
  return grant.ok() ? *grant : access::Grant();
}

}  // namespace rangewell::monitor
