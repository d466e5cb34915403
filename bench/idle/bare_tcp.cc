#include "idle/bare_tcp.h"

#include <sys/socket.h>

#include <algorithm>
#include <future>

#include "common/clock.h"

namespace rangewell::bench {
namespace {

// The client sends this, followed by `bytes_up` bytes. The server answers with `bytes_down`.
struct Request {
  uint64_t bytes_up = 0;
  uint64_t bytes_down = 0;
};

void Serve(const Socket& socket) {
  std::vector<std::byte> zeros(1 << 20), discarded(1 << 20);
  for (Request request; socket.Receive(&request, sizeof request);) {
    for (uint64_t size; (size = std::min(request.bytes_up, discarded.size())) > 0; request.bytes_up -= size) {
      if (!socket.Receive(discarded.data(), size)) return;
    }
    for (uint64_t size; (size = std::min(request.bytes_down, zeros.size())) > 0; request.bytes_down -= size) {
      if (!socket.Send(zeros.data(), size)) return;
    }
  }
}

void Exchange(const Socket& socket, ConstBuffer up, Buffer down) {
  const Request request{up.size(), down.size()};
  if (!socket.Send(&request, sizeof request) || !socket.Send(up.data(), up.size()) ||
      !socket.Receive(down.data(), down.size())) {
    throw std::runtime_error("a bare TCP transfer broke off; is every tcp-server still running?");
  }
}

}  // namespace

BareTcpServer::BareTcpServer(const std::string& host, uint16_t port)
    : listener_(Socket::Listen(port, host)), acceptor_([this] { AcceptAll(); }) {}

BareTcpServer::~BareTcpServer() {
  shutdown(listener_.fd(), SHUT_RDWR);
  acceptor_.join();
  for (const Connection& connection : connections_) shutdown(connection.socket.fd(), SHUT_RDWR);
}

void BareTcpServer::AcceptAll() {
  for (int accepted; (accepted = accept4(listener_.fd(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    Connection& connection = connections_.emplace_back(Socket(accepted));
    connection.thread = std::jthread(Serve, std::cref(connection.socket));
  }
}

const Socket& BareTcpClient::ConnectionTo(const std::string& host) {
  if (!connections_.contains(host)) connections_[host] = Socket::Connect(port_, host);
  return connections_[host];
}

double BareTcpClient::RoundTrip(const std::string& host) {
  std::byte answer;
  std::vector<double> times(21);
  std::ranges::generate(times, [&] { return Read(host, {&answer, 1}); });
  std::ranges::sort(times);
  return times[times.size() / 2];
}

double BareTcpClient::Read(const std::string& host, Buffer into) {
  const double began = Now();
  Exchange(ConnectionTo(host), {}, into);
  return Now() - began;
}

double BareTcpClient::Put(const std::vector<std::string>& hosts, ConstBuffer bytes) {
  std::map<const Socket*, int> copies;  // Several nodes may share a host.
  for (const std::string& host : hosts) ++copies[&ConnectionTo(host)];
  const double began = Now();
  std::vector<std::future<void>> puts;
  for (const auto& entry : copies) {
    puts.push_back(std::async(std::launch::async, [bytes, entry] {
      std::byte acknowledgement;
      for (int i = 0; i < entry.second; ++i) Exchange(*entry.first, bytes, {&acknowledgement, 1});
    }));
  }
  for (std::future<void>& put : puts) put.get();
  return Now() - began;
}

}  // namespace rangewell::bench
