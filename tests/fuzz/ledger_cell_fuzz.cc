// A ledger's disk may damage any cell. One flipped bit is put right, and two are refused.
#include "fuzzing.h"
#include "meta/log/cell_checksum.h"
#include "meta/ownership/stored_map.h"
#include "wire/pool_map.h"

namespace rangewell::fuzz {
namespace {

template <typename Message>
void Decode(const std::string& key, const std::string& bytes, uint64_t first_bit, uint64_t second_bit) {
  Message written, read;
  meta::ParseChecked({key, bytes}, read);
  if (!written.ParseFromString(bytes)) return;
  ledger::Cell cell = meta::CheckedCell(key, written);
  std::string& value = cell.value.value();
  const uint64_t bits = 8 * value.size();
  for (const uint64_t bit : {first_bit % bits, second_bit % bits}) {
    RW_CHECK(meta::ParseChecked(cell, read) && read.SerializeAsString() == written.SerializeAsString());
    value[bit / 8] = static_cast<char>(value[bit / 8] ^ (1 << bit % 8));
  }
  RW_CHECK(meta::ParseChecked(cell, read) == (first_bit % bits == second_bit % bits));
}

void UseAsMap(const std::string& bytes) {
  wire::PoolMap written;
  if (!written.ParseFromString(bytes)) return;
  const auto map = meta::StoredMap::In({.cells = {meta::CheckedCell(meta::keys::kMap, written)}}).map;
  for (int shard = 0; map && shard < map->shards_size(); ++shard) {
    const auto* standby = wire::StandbyOf(*map, shard);
    RW_CHECK(standby == nullptr || standby != wire::OwnerOf(*map, shard));
  }
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  const uint64_t first_bit = input.UpTo(UINT16_MAX);
  const uint64_t second_bit = input.UpTo(UINT16_MAX);
  const std::string bytes(input.Rest());
  Decode<wire::PoolMap>(meta::keys::kMap, bytes, first_bit, second_bit);
  Decode<wire::LogHead>(meta::keys::Head(0), bytes, first_bit, second_bit);
  Decode<wire::NodeNames>(meta::keys::List(1, 1), bytes, first_bit, second_bit);
  Decode<wire::TombstoneBatch>(meta::keys::TombstoneBatch(0, 1), bytes, first_bit, second_bit);
  UseAsMap(bytes);
}

}  // namespace rangewell::fuzz
