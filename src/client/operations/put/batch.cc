#include "client/operations/put/batch.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "io/memory/background_free.h"

namespace rangewell::client {
namespace {

constexpr std::string_view kMalformed = "object ";
constexpr uint64_t kMostToFreeAtOnce = 32 * kMiB;  // About 3 ms.

}  // namespace

Status MalformedObject(size_t index, const Status& why) {
  return {Code::kInvalid, fmt::format("{}{}: {}", kMalformed, index, why.message())};
}

bool IsMalformedObject(const Status& outcome) {
  return outcome.code() == Code::kInvalid && outcome.message().starts_with(kMalformed);
}

Batch::~Batch() {
  uint64_t bytes = 0;
  for (const ObjectPut& object : objects) bytes += object.attributes.size();
  if (bytes <= kMostToFreeAtOnce) return;
  std::vector<std::string> attributes;
  attributes.reserve(objects.size());
  for (ObjectPut& object : objects) attributes.push_back(std::move(object.attributes));
  io::FreeInBackground(std::move(attributes));
}

}  // namespace rangewell::client
