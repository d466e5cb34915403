// Calls to one etcd member, over connections that are kept alive. Used on one thread.
#pragma once

#include <atomic>
#include <boost/asio/awaitable.hpp>
#include <list>
#include <optional>
#include <string>

#include "access/credentials.h"
#include "ledger/backend.h"
#include "ledger/etcd/etcd_json.h"
#include "ledger/etcd/host_name.h"
#include "ledger/etcd/http_connection.h"

namespace rangewell::ledger::etcd {

// What Vetting has found out about a member. Several threads read it.
struct Standing {
  std::atomic<uint64_t> cluster = 0;  // The id that its answers must carry, once that is known.
  std::atomic<bool> shunned = false;
};

struct Address {
  HostName name;
  access::CredentialsPtr credentials = nullptr;
  std::shared_ptr<Standing> standing = nullptr;  // Null if whatever it says is believed.
};

struct Exchange {
  std::optional<Reply> reply;
  bool sent = false;  // The member may have received the request.
  std::string error;  // Why there is no reply.
};

class Member {
 public:
  explicit Member(Address address) : address_(std::move(address)) {}

  // Calls made at the same time get a connection each.
  boost::asio::awaitable<Exchange> Call(const Request& request, Deadline deadline);

  // Ends the calls under way, without a reply.
  void HangUp();

  bool vetted() const { return !address_.standing || address_.standing->cluster != 0; }
  std::string name() const { return address_.name.WithPort(); }

 private:
  boost::asio::awaitable<void> Connect(HttpConnection& connection, Deadline deadline);

  Address address_;
  std::list<HttpConnection> idle_;
  std::list<HttpConnection> busy_;
};

}  // namespace rangewell::ledger::etcd
