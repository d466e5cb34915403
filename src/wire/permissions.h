// Who may send each type of message to a server, and how large it may be.
//
// A type without a rule does not compile, and a field without a limit is refused. FrameReader applies the
// rules to everything that arrives on an accepted connection, so no handler has to remember to.
#pragma once

#include "access/grant.h"
#include "rangewell/status.h"
#include "wire/field_limits.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

struct Rule {
  // Whether the keys and versions that the message names are within the grant's namespaces.
  using InScope = bool (*)(const access::Grant&, const Message&);

  constexpr Rule(access::Right right, FieldLimits fields, InScope in_scope)
      : right(right), fields(fields), in_scope(in_scope) {}

  access::Right right;  // Checked before the message is buffered.
  FieldLimits fields;   // Checked before it is parsed.
  InScope in_scope;     // Checked before it is handled.
};

// Null for a type that only travels back to a dialer, and for a number that is no type.
const Rule* RuleFor(Message::BodyCase type);

// Says what the token lacks for a message of this type.
Status Denial(Message::BodyCase type);

}  // namespace rangewell::wire
