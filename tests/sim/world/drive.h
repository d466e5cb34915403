// A drive of a simulated process. Its transfers land in any order, some are very slow, and a few writes fail.
#pragma once

#include <array>
#include <map>
#include <set>

#include "storage/disk/drive.h"
#include "world/dice.h"
#include "world/process.h"

namespace rangewell::sim {

// What a drive holds. It outlives the processes that use it, and is cheap to copy.
class Medium {
 public:
  void Read(uint64_t offset, Buffer bytes) const;
  void Write(uint64_t offset, ConstBuffer bytes);
  void Flush() { unflushed_.clear(); }
  // Each block that has been written since the last flush is left as after any of those writes, or none.
  void LosePower(Dice& dice);
  // Flips a bit in a label, a summary or a segment's start.
  void RotAFrame(Dice& dice);

  uint64_t one_write_fails_in = 500;  // Or 0, for none.
  std::set<uint64_t> unwritten_ends;  // Where a failed write ended, and no sound one has ended since.
  Duration slowness = 0s;             // Each read takes so much longer.
  bool stalled = false;
  bool reads_fail = false;
  bool opens = true;  // If not, it must be stalled too.

 private:
  using Block = std::array<std::byte, storage::kBlockBytes>;
  using BlockPtr = std::shared_ptr<const Block>;

  std::map<uint64_t, BlockPtr> blocks_;                  // By offset, as is the next.
  std::map<uint64_t, std::vector<BlockPtr>> unflushed_;  // What each held before.
};

class Drive final : public storage::Drive, public std::enable_shared_from_this<Drive> {
 public:
  Drive(Process& process, Dice& dice, Medium& medium, uint64_t size)
      : process_(process),
        dice_(dice),
        medium_(medium),
        size_(size),
        usual_delay_(dice.Magnitude(20us, 5ms)) {}

  std::string name() const override { return "a simulated drive"; }
  uint64_t size() const override { return size_; }
  bool opened() const override { return medium_.opens; }
  void Stop() override;  // Any blocks of the writes under way may land.
  void Submit(std::vector<Transfer> transfers, Done done) override;

  void RunAll();  // In no time, unless it has stalled.

 private:
  void RunAfter(Duration delay, uint64_t number);
  void Run(uint64_t number);

  Process& process_;
  Dice& dice_;
  Medium& medium_;
  const uint64_t size_;
  const Duration usual_delay_;
  std::map<uint64_t, std::pair<std::vector<Transfer>, Done>> batches_;
  uint64_t last_batch_ = 0;
  bool stopped_ = false;
};

}  // namespace rangewell::sim
