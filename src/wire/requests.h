// The checks that a frame passes on its way into a server, in the order in which they come. Each is cheaper
// than the work that it guards. permissions.h has the rules that they apply.
#pragma once

#include <string_view>

#include "access/grant.h"
#include "base/budget.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

// The other end of an accepted connection, as its handshake proved it.
struct Principal {
  access::Grant grant;
  // The memory for large frames, which all of a server's connections share. A principal's tenant is its
  // token. Servers trust each other, so for them it is null.
  const Budget* buffers = nullptr;
  const Budget* descriptors = nullptr;  // Likewise. A connection is one.
  uint64_t tenant = 0;

  bool is_tenant() const { return buffers != nullptr; }

  // These two are empty so far.
  Budget::Reservation Descriptors() const {
    return descriptors != nullptr ? Budget::Reservation(*descriptors, tenant) : Budget::Reservation();
  }
  Budget::Reservation Buffers() const {
    return buffers != nullptr ? Budget::Reservation(*buffers, tenant) : Budget::Reservation();
  }
};

struct Request {
  Message message;  // If it was refused, only its id may be used.
  Message::BodyCase type = Message::BODY_NOT_SET;
  Answer refusal = OK;  // Otherwise DENIED, INVALID or BUSY.
  std::string reason;

  bool refused() const { return refusal != OK; }
  void Refuse(Answer answer, std::string why) {
    refusal = answer;
    reason = std::move(why);
  }
};

// So much of a frame is enough to tell its type, since its few numbers come before its body.
inline constexpr size_t kFrameHeadBytes = 64;

// Looks at the head of a frame of `frame_bytes`, before the rest is buffered. Sets the id and type of
// `request`, and refuses it if the grant lacks the right for that type, or no message of the type can be so
// long.
void CheckHead(std::string_view head, size_t frame_bytes, const access::Grant& grant, Request& request);

// Parses a frame that CheckHead has passed, if its fields are within their limits. Refuses it if they are
// not, or if it names another namespace than the grant's.
void CheckAndParse(std::string_view frame, const access::Grant& grant, Request& request);

}  // namespace rangewell::wire
