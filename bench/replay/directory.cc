#include "replay/directory.h"

namespace rangewell::bench {

Directory::Directory(const Pool& pool, const PoolShape& shape) {
  for (uint32_t i = 0; i < shape.nodes; ++i) numbers_[pool.AddressOf({Role::kNode, i})] = i;
  for (uint32_t i = 0; i < shape.metas; ++i) {
    for (uint32_t thread = 0; thread < shape.meta_threads; ++thread)
      numbers_[pool.AddressOfThread(i, thread)] = i;
  }
}

void Directory::Note(const ObjectInfo& info, Outcome& stat) const {
  for (const std::string& holder : info.holders) {
    if (stat.holder_count < stat.holders.size()) stat.holders[stat.holder_count++] = numbers_.at(holder);
  }
  if (!info.owner.empty()) stat.owner = numbers_.at(info.owner);
}

}  // namespace rangewell::bench
