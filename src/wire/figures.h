// The figures by namespace and tier as the public API has them, for clients and for the status page.
#pragma once

#include "rangewell/types.h"
#include "wire/messages.pb.h"

namespace rangewell::wire {

// Sets the namespaces, the tiers, and the advice that follows from those.
void TakeFigures(const Description& description, PoolStatus& status);

// Such as "340 us" or "4.2 min".
std::string FormatSeconds(double seconds);

// With escapes for whatever is not printable UTF-8, since a tenant may have chosen the name.
std::string PrintableName(std::string_view name_space);

}  // namespace rangewell::wire
