#include "io/tcp/tcp_listener.h"

#include <algorithm>
#include <system_error>

#include "io/acceptor.h"
#include "io/tcp/tcp_stream.h"

namespace rangewell::io {

Result<std::unique_ptr<Listener>> ListenOnTcp(EpollLoop& loop, const std::string& address,
                                              std::vector<Loop*> workers, Loop::AcceptCallback on_accept) {
  const auto found = Endpoint::Resolve(address);
  if (!found.ok()) {
    return Status(Code::kInvalid, "cannot listen on '" + address + "': give an address like 127.0.0.1:7400");
  }
  auto endpoint = std::ranges::find_if(*found, &Endpoint::IsOfThisHost);
  if (endpoint == found->end()) endpoint = found->begin();  // Binding will say what is wrong.
  Descriptor made = NewSocket(endpoint->family());
  const int on = 1;
  if (made && setsockopt(made.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
      bind(made.number(), endpoint->data(), endpoint->size()) == 0) {
    std::string bound = Endpoint::LocalOf(made.number()).value().ToString();
    auto listener = StartAccepting(
        loop, std::move(made), std::move(bound), std::move(workers),
        [on_accept = std::move(on_accept)](size_t index, EpollLoop& worker, Descriptor accepted) {
          on_accept(index, std::make_unique<TcpStream>(worker, std::move(accepted)));
        });
    if (listener) return listener;
  }
  const std::string why = std::generic_category().message(errno);
  return Status(Code::kUnavailable, "cannot listen on " + address + ": " + why + ". Choose another address.");
}

}  // namespace rangewell::io
