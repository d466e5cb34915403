#pragma once

#include <string>
#include <string_view>

namespace rangewell {

// The first 16 bytes of the SHA-256.
std::string DigestOf(std::string_view bytes);

}  // namespace rangewell
