// What a Forget names in place of an address, to mean every node that has been away for longer than a lease.
// Some of those have no address that anyone knows, or one that another node now has.
#pragma once

#include <string_view>

namespace rangewell::wire {

inline constexpr std::string_view kAbsentNodes = "absent";

}  // namespace rangewell::wire
