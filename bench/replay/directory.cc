#include "replay/directory.h"

#include "base/ids.h"
#include "meta/config.h"
#include "wire/pool_map.h"

namespace rangewell::bench {

Directory::Directory(const Pool& pool, const PoolShape& shape, std::string name_space)
    : name_space_(std::move(name_space)) {
  for (uint32_t i = 0; i < shape.nodes; ++i) nodes_[pool.AddressOf({Role::kNode, i})] = i;
  for (uint32_t i = 0; i < shape.metas; ++i) {
    wire::Member* member = metas_.add_members();
    member->set_id(i + 1);
    member->set_address(pool.AddressOf({Role::kMeta, i}));
  }
}

void Directory::Note(const std::string& key, const ObjectInfo& info, Outcome& stat) const {
  for (const std::string& holder : info.holders) {
    if (stat.holder_count < stat.holders.size()) stat.holders[stat.holder_count++] = nodes_.at(holder);
  }
  // The public client does not tell who owns a key, so this is who does while all meta servers are well.
  const uint32_t shard = ShardOf(StableHash(*QualifiedKey(name_space_, key)), meta::Config{}.shards);
  stat.owner = wire::PreferredFor(metas_, shard)->id() - 1;
}

}  // namespace rangewell::bench
