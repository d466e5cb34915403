#include "transport/shm/mapped_slabs.h"

#include "io/memory/background_unmap.h"

namespace rangewell::transport {

class MappedSlabs::Slab final : public Mapping {
 public:
  explicit Slab(io::MappedRange range) : range_(std::move(range)) {}
  ~Slab() override { io::UnmapInBackground(std::move(range_)); }

  ConstBuffer bytes() const override { return range_.bytes(); }
  bool retired() const override { return retired_; }
  void Retire() { retired_ = true; }

 private:
  io::MappedRange range_;
  std::atomic<bool> retired_ = false;
};

bool MappedSlabs::Add(uint64_t id, const io::Descriptor& memory) {
  std::lock_guard lock(mutex_);
  if (closed_) return false;
  if (slabs_.contains(id)) return true;
  std::optional<io::MappedRange> range = io::MappedRange::Map(memory, io::MappedRange::Access::kRead);
  if (!range) return false;
  slabs_[id] = std::make_shared<Slab>(std::move(*range));
  if (on_first_) std::exchange(on_first_, nullptr)();
  return true;
}

std::shared_ptr<const Mapping> MappedSlabs::Find(uint64_t id) const {
  std::lock_guard lock(mutex_);
  const auto found = slabs_.find(id);
  return found != slabs_.end() ? found->second : nullptr;
}

std::vector<uint64_t> MappedSlabs::Ids() const {
  std::lock_guard lock(mutex_);
  std::vector<uint64_t> ids;
  for (const auto& [id, slab] : slabs_) ids.push_back(id);
  return ids;
}

void MappedSlabs::Retire(uint64_t id) {
  std::lock_guard lock(mutex_);
  if (const auto entry = slabs_.extract(id)) entry.mapped()->Retire();
}

void MappedSlabs::Close() {
  closed_ = true;
  for (const uint64_t id : Ids()) Retire(id);
}

}  // namespace rangewell::transport
