// Stores and reads objects through the bf16 coder, as rangewell.kv does. Sizes and ranges count uncoded
// bytes.
#pragma once

#include <memory>

#include "device/bf16_code.h"
#include "rangewell/client.h"

namespace rangewell::bench {

using device::Coding;

// The nearest size of a layer that has a multiple of ten pages, so that its first 30% are whole ones.
uint64_t InWholePages(uint64_t layer_bytes);
uint64_t PageBytesOf(uint64_t layer_bytes);  // Of such a layer.

struct Encoded {
  Encoded(ConstBuffer contents, size_t page_bytes);

  std::unique_ptr<std::byte[]> memory;
  Coding coding;
  ConstBuffer bytes;  // In `memory`, unless the contents did not shrink.
};

// The ranges of each object are of whole pages. `client` must outlive the call.
void ReadCoded(Client& client, std::vector<ObjectRead> objects, const std::vector<Coding>& codings,
               ReadOptions options, Client::Done<Status> done);

}  // namespace rangewell::bench
