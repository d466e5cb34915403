// A small read-only HTTP server on a thread of its own, so that no visitor can delay a read.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "rangewell/status.h"

namespace rangewell::monitor {

struct Request {
  std::string authorization;  // The header of that name.
  std::optional<uid_t> user;  // If it came from this host.
};

struct Response {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// By path. Handlers run one at a time, on the server's thread.
using Site = std::map<std::string, std::function<Response(const Request&)>, std::less<>>;

class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> Start(const std::string& address, Site site);
  virtual ~HttpServer() = default;  // Waits for a handler that is running.
};

}  // namespace rangewell::monitor
