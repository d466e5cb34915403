// What the next entry of the view log should say, by what every server has said in its renewal.
#pragma once

#include <string>

#include "meta/ownership/membership.h"

namespace rangewell::meta {

// It has no position, and is empty if nothing has happened. `forget` is an address that an operator has
// declared dead, or wire::kAbsentNodes, or empty.
wire::ViewDelta ProposeEntry(const Membership& membership, const Roster& roster, const std::string& forget);

// Whether the log names a run at that address, or a server. Then whether any is still to be forgotten.
bool Names(const ViewLog& log, const std::string& address);
bool Awaits(const ViewLog& log, const Roster& roster, const std::string& address);

// Whether the roster has so many absent runs that those which have probably ended should go at once.
bool IsCrowded(const ViewLog& log);

}  // namespace rangewell::meta
