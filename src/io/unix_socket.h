// What all users of Unix sockets need: names in Linux's abstract namespace, and the passing of descriptors.
#pragma once

#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/descriptor.h"

namespace rangewell::io {

inline constexpr size_t kMaxDescriptorsPerMessage = 253;  // The kernel's limit.

// @rangewell/ADDRESS
class SocketName {
 public:
  explicit SocketName(const std::string& address);

  const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&name_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_un name_{.sun_family = AF_UNIX};
  socklen_t size_;
};

std::optional<uid_t> UserOfPeer(int socket);

// As sendmsg.
ssize_t SendWithDescriptors(int socket, std::span<const iovec> from, std::span<const Descriptor> descriptors);

// Those that recvmsg has put in the message.
std::vector<Descriptor> DescriptorsIn(msghdr& message);

}  // namespace rangewell::io
