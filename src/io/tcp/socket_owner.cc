#include "io/tcp/socket_owner.h"

#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <span>
#include <sstream>

#include "io/descriptor.h"

namespace rangewell::io {
namespace {

std::span<const uint32_t> WordsOf(const Endpoint& endpoint) {
  if (endpoint.family() == AF_INET6)
    return reinterpret_cast<const sockaddr_in6*>(endpoint.data())->sin6_addr.s6_addr32;
  return {&reinterpret_cast<const sockaddr_in*>(endpoint.data())->sin_addr.s_addr, 1};
}

// A socket that has been closed has no inode, and is listed as root's whoever made it.
std::optional<uid_t> IfOpen(uid_t user, uint64_t inode) {
  return inode != 0 ? std::optional(user) : std::nullopt;
}

}  // namespace

std::optional<uid_t> OwnerBySockDiag(const Endpoint& from, const Endpoint& to) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{};
  question.header = {
      .nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  question.body.sdiag_family = static_cast<uint8_t>(from.family());
  question.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = question.body.id;
  id.idiag_sport = htons(from.port());
  id.idiag_dport = htons(to.port());
  std::ranges::copy(WordsOf(from), id.idiag_src);
  std::ranges::copy(WordsOf(to), id.idiag_dst);
  std::ranges::fill(id.idiag_cookie, INET_DIAG_NOCOOKIE);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // For lack of such a connection the kernel would describe a listener on that port, which has no peer.
  const bool found = kernel && send(kernel.number(), &question, sizeof question, 0) == sizeof question &&
                     recv(kernel.number(), &answer, sizeof answer, 0) == sizeof answer &&
                     answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
                     answer.body.id.idiag_dport == id.idiag_dport;
  return found ? IfOpen(answer.body.idiag_uid, answer.body.idiag_inode) : std::nullopt;
}

std::optional<uid_t> OwnerByProc(const Endpoint& from, const Endpoint& to) {
  const std::string ends = fmt::format(": {:08X}:{:04X} {:08X}:{:04X} ", fmt::join(WordsOf(from), ""),
                                       from.port(), fmt::join(WordsOf(to), ""), to.port());
  std::ifstream table(from.family() == AF_INET6 ? "/proc/net/tcp6" : "/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    const size_t at = line.find(ends);
    if (at == std::string::npos) continue;
    std::istringstream rest(line.substr(at + ends.size()));
    std::string other;
    uid_t user = 0;
    uint64_t inode = 0;
    rest >> other >> other >> other >> other >> user >> other >> inode;
    return IfOpen(user, inode);
  }
  return std::nullopt;
}

std::optional<uid_t> UserListeningAt(const Endpoint& address) {
  return OwnerBySockDiag(address, *Endpoint::Parse(address.family() == AF_INET6 ? "[::]:0" : "0.0.0.0:0"));
}

std::optional<uid_t> UserAtOtherEnd(int socket) {
  const auto local = Endpoint::LocalOf(socket);
  const auto peer = Endpoint::PeerOf(socket);
  if (!local || !peer) return std::nullopt;
  const std::optional<uid_t> user = OwnerBySockDiag(*peer, *local);
  static std::atomic<bool> has_sock_diag = false;
  if (!has_sock_diag && (user || OwnerBySockDiag(*local, *peer))) has_sock_diag = true;
  return has_sock_diag ? user : OwnerByProc(*peer, *local);
}

}  // namespace rangewell::io
