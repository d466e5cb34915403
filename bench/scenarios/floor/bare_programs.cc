#include "scenarios/floor/bare_programs.h"

#include <isa-l/crc.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "common/must.h"
#include "pool/network.h"

namespace rangewell::bench {
namespace {

// The mean of fleet's objects and reads.
constexpr size_t kRanges = 80;
constexpr size_t kRangeBytes = 590;
constexpr size_t kLayerBytes = 1950;
constexpr size_t kReadBytes = kRanges * kRangeBytes;
constexpr size_t kObjectBytes = kRanges * kLayerBytes;
constexpr size_t kArenaBytes = 24 << 20;
constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kBuffersPerClient = 8;

constexpr size_t kShortAnswerBytes = 300;
constexpr double kLookupsPerRead = 0.6;
// Beside a put's two writes.
constexpr int kTripsToMetas = 3;
constexpr int kTripsToNodes = 9;

constexpr uint32_t kRead = 0;
constexpr uint32_t kShort = 1;
constexpr uint32_t kWrite = 2;

struct Request {
  uint32_t kind = kRead;
  uint32_t object = 0;
  std::array<char, 72> rest{};
};

void Watch(const Socket& poll, int socket) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
  MustCall(epoll_ctl(poll.fd(), EPOLL_CTL_ADD, socket, &event), "watch a socket");
}

void Receive(int socket, void* into, size_t bytes) {
  if (recv(socket, into, bytes, MSG_WAITALL) != static_cast<ssize_t>(bytes))
    throw std::runtime_error("a connection of the floor broke");
}

void Send(int socket, std::span<const iovec> buffers) {
  MustCall(static_cast<int>(writev(socket, buffers.data(), static_cast<int>(buffers.size()))), "send");
}

void Answer(int socket, unsigned char* arena) {
  Request request;
  Receive(socket, &request, sizeof request);
  unsigned char* const object = arena + request.object * kObjectBytes;
  if (request.kind == kWrite) {
    Receive(socket, object, kObjectBytes);
    crc32_iscsi(object, kObjectBytes, 0);
  }
  if (request.kind != kRead) return Send(socket, std::array{iovec{object, kShortAnswerBytes}});
  std::array<iovec, kRanges> ranges{};
  for (size_t i = 0; i < kRanges; ++i) ranges[i] = {object + i * kLayerBytes, kRangeBytes};
  Send(socket, ranges);
}

}  // namespace

void ServeBarely(const Socket& listener) {
  auto* const arena = static_cast<unsigned char*>(std::aligned_alloc(kHugePageBytes, kArenaBytes));
  madvise(arena, kArenaBytes, MADV_HUGEPAGE);
  std::memset(arena, 1, kArenaBytes);
  const Socket poll(epoll_create1(0));
  listener.LimitUnsentBytes(false);
  Watch(poll, listener.fd());
  for (std::array<epoll_event, 64> events{};;) {
    const int count = epoll_wait(poll.fd(), events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const int socket = event.data.fd;
      socket == listener.fd() ? Watch(poll, accept(socket, nullptr, nullptr)) : Answer(socket, arena);
    }
  }
}

BareClient::BareClient(uint32_t host, uint32_t nodes, uint32_t metas)
    : host_(host),
      nodes_(nodes),
      random_(host + 1),
      answers_(epoll_create1(0)),
      buffers_(kBuffersPerClient * kReadBytes, 1) {
  for (uint32_t server = 0; server < nodes + metas; ++server) {
    const Socket& socket = servers_.emplace_back(Socket::Connect(kPort, Network::Address(server)));
    socket.SetTimeout(0);
    socket.LimitUnsentBytes(false);
    Watch(answers_, socket.fd());
  }
}

void BareClient::Ask(const Socket& server, uint32_t kind) {
  Request request{kind, static_cast<uint32_t>(random_() % (kArenaBytes / kObjectBytes))};
  const std::array buffers = {iovec{&request, sizeof request}, iovec{buffers_.data(), kObjectBytes}};
  Send(server.fd(), std::span(buffers).first(kind == kWrite ? 2 : 1));
}

void BareClient::Await(size_t bytes) {
  epoll_event event{};
  while (epoll_wait(answers_.fd(), &event, 1, -1) != 1) {
  }
  unsigned char* const into = &buffers_[random_() % kBuffersPerClient * kReadBytes];
  Receive(event.data.fd, into, bytes);
  crc32_iscsi(into, static_cast<int>(bytes), 0);
}

void BareClient::Read(double puts_per_read) {
  if (Chance(kLookupsPerRead)) Ask(Meta(), kShort), Await(kShortAnswerBytes);
  Ask(OtherNode(), kRead), Await(kReadBytes);
  if (Chance(puts_per_read)) Put();
}

void BareClient::Put() {
  crc32_iscsi(buffers_.data(), kObjectBytes, 0);
  Ask(OtherNode(), kWrite), Ask(OtherNode(), kWrite);
  Await(kShortAnswerBytes), Await(kShortAnswerBytes);
  for (int trip = 0; trip < kTripsToMetas + kTripsToNodes; ++trip)
    Ask(trip < kTripsToMetas ? Meta() : OtherNode(), kShort), Await(kShortAnswerBytes);
}

}  // namespace rangewell::bench
