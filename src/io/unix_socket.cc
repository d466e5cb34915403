#include "io/unix_socket.h"

#include <fmt/format.h>

#include <cstring>

#include "base/ids.h"

namespace rangewell::io {

SocketName::SocketName(const std::string& address) {
  std::string name = "rangewell/" + address;
  if (name.size() >= sizeof name_.sun_path) name = fmt::format("rangewell/{:016x}", StableHash(address));
  name.copy(&name_.sun_path[1], name.size());  // The leading zero byte makes it abstract.
  size_ = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size());
}

std::optional<uid_t> UserOfPeer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer.uid;
}

ssize_t SendWithDescriptors(int socket, std::span<const iovec> from,
                            std::span<const Descriptor> descriptors) {
  msghdr message{.msg_iov = const_cast<iovec*>(from.data()), .msg_iovlen = from.size()};
  std::vector<char> control;
  if (!descriptors.empty()) {
    control.resize(CMSG_SPACE(descriptors.size() * sizeof(int)));
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* note = CMSG_FIRSTHDR(&message);
    note->cmsg_level = SOL_SOCKET;
    note->cmsg_type = SCM_RIGHTS;
    note->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
    for (size_t i = 0; i < descriptors.size(); ++i) {
      const int number = descriptors[i].number();
      std::memcpy(CMSG_DATA(note) + i * sizeof number, &number, sizeof number);
    }
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

std::vector<Descriptor> DescriptorsIn(msghdr& message) {
  std::vector<Descriptor> descriptors;
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_level != SOL_SOCKET || note->cmsg_type != SCM_RIGHTS) continue;
    for (size_t at = 0; CMSG_LEN(at + sizeof(int)) <= note->cmsg_len; at += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(note) + at, sizeof number);
      descriptors.emplace_back(number);
    }
  }
  return descriptors;
}

}  // namespace rangewell::io
