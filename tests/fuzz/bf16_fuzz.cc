// The input as slots: every width decodes it alike and stays within its buffers. Then as pages, and the pages
// that it decoded to: whatever is coded comes back.
#include <algorithm>
#include <vector>

#include "device/bf16_code.h"
#include "fuzzing.h"

namespace rangewell::fuzz {
namespace {

using device::Coding;
using device::Width;
using Bytes = std::vector<std::byte>;

template <typename Span>
std::vector<Span> CutAt(Span whole, size_t cut) {
  cut %= whole.size() + 1;
  return {whole.first(cut), whole.subspan(cut)};
}

void RoundTrip(ConstBuffer pages, size_t page_bytes, size_t cut, Width width) {
  Bytes slots(pages.size()), back(pages.size());
  const Coding coding = device::Encode(CutAt(pages, cut), page_bytes, slots,
                                       std::chrono::steady_clock::time_point::max(), width);
  RW_CHECK(coding.valid());
  if (coding.plain()) return;
  slots = Bytes(slots.data(), slots.data() + coding.StoredBytes(pages.size()));
  RW_CHECK(device::Decode(CutAt(ConstBuffer(slots), cut), coding, CutAt(Buffer(back), cut)));
  RW_CHECK(std::ranges::equal(back, pages));
}

}  // namespace

void Fuzz(Input input) {
  const size_t page_bytes = 1 + input.UpTo(1500);
  const Coding coding{page_bytes, page_bytes - input.UpTo(page_bytes / 4)};
  const size_t cut = input.UpTo(4095);
  const std::string_view pattern = input.Rest();  // Inputs are shorter than pages.
  Bytes repeated(pattern.empty() ? 0 : 2 * page_bytes);
  for (size_t i = 0; i < repeated.size(); ++i)
    repeated[i] = static_cast<std::byte>(pattern[i % pattern.size()]);
  const ConstBuffer rest = repeated;
  std::optional<std::pair<bool, Bytes>> first;
  for (const Width width : {Width::kPlain, Width::kNarrow, Width::kAvx2, Width::kAvx512}) {
    if (width > device::Widest()) break;
    RoundTrip(rest.first(rest.size() / page_bytes * page_bytes), page_bytes, cut, width);
    if (!coding.valid() || coding.plain()) continue;
    const Bytes slots(rest.data(), rest.data() + rest.size() / coding.slot_bytes * coding.slot_bytes);
    Bytes pages(coding.DecodedBytes(slots.size()));
    const bool whole =
        device::Decode(CutAt(ConstBuffer(slots), cut), coding, CutAt(Buffer(pages), cut), width);
    if (!first) first = {whole, pages};
    RW_CHECK(whole == first->first && pages == first->second);
    RoundTrip(pages, page_bytes, cut, width);
  }
}

}  // namespace rangewell::fuzz
