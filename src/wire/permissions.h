// Which right each message needs. Nodes and meta servers ask here before they act on one.
#pragma once

#include "access/grant.h"
#include "rangewell/status.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

Status Authorize(const access::Grant& grant, const Message& message);

}  // namespace rangewell::wire
