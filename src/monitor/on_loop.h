// How the HTTP thread looks at what belongs to a loop.
#pragma once

#include <future>
#include <memory>

#include "io/loop.h"
#include "monitor/http_server.h"

namespace rangewell::monitor {

// Runs `look` on `loop`, and gives its response, or 503 if the loop is stuck. `look` may then still run
// later, so it must not refer to the caller's stack.
// If there is a `prepare`, that runs first, and says when `look` may.
inline Response OnLoop(
    io::Loop& loop, std::function<Response()> look,
    std::function<void(io::Callback)> prepare = [](const io::Callback& ready) { ready(); }) {
  constexpr Duration kPatience = 3s;
  auto promise = std::make_shared<std::promise<Response>>();
  std::future<Response> response = promise->get_future();
  loop.Post([promise, look = std::move(look), prepare = std::move(prepare)] {
    prepare([promise, look] { promise->set_value(look()); });
  });
  if (response.wait_for(kPatience) == std::future_status::ready) return response.get();
  return {.status = 503, .body = "one of this server's threads is stuck: restart it\n"};
}

// For /healthz and /readyz. An empty `trouble` means none.
inline Response CheckResult(const std::string& trouble) {
  return trouble.empty() ? Response{.body = "ok\n"} : Response{.status = 503, .body = trouble + "\n"};
}

}  // namespace rangewell::monitor
