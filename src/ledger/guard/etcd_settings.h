// What the guard needs of an etcd member's settings, from its flags and its environment as etcd reads them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/tls/tls_context.h"
#include "rangewell/status.h"

namespace rangewell::guard {

struct EtcdSettings {
  static Result<EtcdSettings> From(const std::vector<std::string>& command);

  std::filesystem::path log_folder;
  std::filesystem::path database;
  uint64_t quota = 0;
  bool joins = false;                    // With an empty disk it can only join members that run.
  std::vector<std::string> client_urls;  // Those that it advertises, and those that it listens at.
  std::vector<std::string> http_urls;    // Those of them that serve HTTP, if the others have only gRPC.
  std::vector<std::string> listen;       // These three are peer URLs.
  std::string self;
  std::vector<std::string> others;
  io::TlsContext::Ptr listen_tls;
  io::TlsContext::Ptr peer_tls;  // These two are for asking, at peer and client URLs.
  io::TlsContext::Ptr client_tls;
};

}  // namespace rangewell::guard
