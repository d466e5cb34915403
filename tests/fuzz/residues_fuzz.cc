// Residues against their definition, worked out the slow way: for any extents, the node's residue is the
// CRC of the part with the sent bytes zeroed, and the reader passes a part only if no sent bit has changed.
#include <random>

#include "base/part_checker.h"
#include "fuzzing.h"
#include "storage/memory/object_cursor.h"

namespace rangewell::fuzz {
namespace {

uint32_t NaiveCrc(uint32_t state, ConstBuffer bytes) {
  static const auto table = [] {
    std::array<uint32_t, 256> entries{};
    for (uint32_t i = 0; i < 256; ++i) {
      entries[i] = i;
      for (int bit = 0; bit < 8; ++bit) entries[i] = (entries[i] >> 1) ^ (entries[i] & 1 ? 0x82f63b78 : 0);
    }
    return entries;
  }();
  for (const std::byte byte : bytes)
    state = table[(state ^ static_cast<uint8_t>(byte)) & 0xff] ^ (state >> 8);
  return state;
}

struct Object {
  explicit Object(uint64_t size) : data(size) {
    std::mt19937 random(size);
    for (std::byte& byte : data) byte = static_cast<std::byte>(random());
    const ConstBuffer whole = data;
    manifest = ManifestBuilder({&whole, 1}, size, "").Finish();

    const std::shared_ptr arena = std::move(*storage::Arena::Reserve(size + 4096));
    storage::PageRuns pages;
    for (size_t left = arena->PagesFor(size); left > 0; left -= pages.back().count)
      arena->Allocate("", std::min<size_t>(left, 1 + random() % 64), pages);
    std::shuffle(pages.begin(), pages.end(), random);
    stored = std::make_unique<storage::StoredObject>(arena, pages, size);
    const std::byte* next = data.data();
    stored->ForEachBuffer(0, size, [&](Buffer page) {
      std::copy_n(std::exchange(next, next + page.size()), page.size(), page.data());
    });
    for (size_t part = 0; part < manifest->parts().count(); ++part)
      RW_CHECK(stored->Mark(part) == manifest->checksum(part));
  }

  std::vector<std::byte> data;
  Manifest::Ptr manifest;
  std::unique_ptr<storage::StoredObject> stored;
};

}  // namespace

void Fuzz(Input input) {
  // The last has parts of several pages.
  static const Object objects[] = {Object(1), Object(1024), Object(4097), Object(11'264), Object(9'000'001)};
  const Object& object = objects[input.UpTo(std::size(objects) - 1)];
  const uint64_t size = object.data.size();
  const uint64_t flipped_offset = input.UpTo(3 * 4096);
  const std::byte flipped_bit = std::byte{1} << input.UpTo(7);

  std::vector<Extent> extents;
  const uint64_t start = size - 1 - input.UpTo(std::min<uint64_t>(size - 1, 20'000));
  for (uint64_t offset = start; !input.empty() && offset < size;
       offset = extents.back().end() + input.UpTo(4200)) {
    extents.push_back({offset, 1 + input.UpTo(std::min<uint64_t>(size - offset - 1, 9000))});
  }

  const Parts& parts = object.manifest->parts();
  storage::ResidueMaker maker(*object.stored);
  PartChecker checker(*object.manifest);
  std::vector<std::byte> unsent;
  uint64_t sent = 0;
  bool flipped = false;
  for (SpanWalk<Extent> walk(parts, extents); !walk.done();) {
    const Span span = walk.Next();
    const uint64_t begin = parts.Begin(span.part);
    if (unsent.empty())
      unsent.assign(object.data.begin() + begin, object.data.begin() + parts.End(span.part));
    std::fill_n(unsent.begin() + (span.offset - begin), span.length, std::byte{0});
    sent += span.length;

    std::vector bytes(object.data.begin() + span.offset, object.data.begin() + span.offset + span.length);
    if (const uint64_t within = start + flipped_offset - span.offset; within < span.length) {
      bytes[within] ^= flipped_bit;
      flipped = true;
    }
    const uint32_t residue = maker.Add(span);
    RW_CHECK(checker.Check(span, bytes.data(), span.needs_residue ? residue : 0) ==
             !(span.ends_part && flipped));
    if (!span.ends_part) continue;
    RW_CHECK(span.needs_residue == (sent < unsent.size()));
    if (span.needs_residue) RW_CHECK(residue == NaiveCrc(0, unsent));
    unsent.clear();
    sent = 0;
    flipped = false;
  }
}

}  // namespace rangewell::fuzz
