// Nodes that start from their own disks, from older copies of those, and from other nodes'.
#include "random/faults.h"

namespace rangewell::sim {

void Faults::CopyDisks() {
  for (const Program& node : simulation_.nodes()) disk_copies_.push_back(node.media);
}

void Faults::CrashWithBadDisk() {
  Program& node = dice_.Pick(simulation_.nodes());
  Crash(node, Length());
  const uint64_t roll = dice_.Below(100);
  if (roll < 45) {
    node.media = dice_.Pick(disk_copies_);
  } else if (roll < 60) {
    dice_.Pick(node.media) = dice_.Pick(dice_.Pick(disk_copies_));
  } else if (roll < 75) {
    dice_.Pick(node.media).RotAFrame(dice_);
  }
  for (Medium& medium : node.media) medium.LosePower(dice_);
}

void Faults::CrashAllNodes() {
  for (Program& node : simulation_.nodes()) Crash(node, Length());
}

void Faults::StopNode() {
  Program& node = dice_.Pick(simulation_.nodes());
  if (node.paused()) return;
  simulation_.Stop(node);
  StartOnceStopped(node, Length());
}

}  // namespace rangewell::sim
