// Sizes and ranges as they are typed on the command line.
#include <fmt/format.h>

#include "cli/settings/units.h"
#include "fuzzing.h"

namespace rangewell::fuzz {

void Fuzz(Input input) {
  const std::string text(input.Rest());
  if (const auto size = cli::ParseSize(text); size.ok())
    RW_CHECK(*cli::ParseSize(std::to_string(*size)) == *size);
  if (const auto range = cli::ParseRange(text); range.ok()) {
    const Range again = *cli::ParseRange(
        fmt::format("{}:{}:{}:{}", range->offset, range->length, range->stride, range->count));
    RW_CHECK(again.offset == range->offset && again.length == range->length &&
             again.stride == range->stride && again.count == range->count);
  }
}

}  // namespace rangewell::fuzz
