// Finds the holders of keys by asking every node, for when no server that a reader can reach has an index.
#pragma once

#include <deque>
#include <memory>

#include "meta/index/index.h"

namespace rangewell::meta {

// What it finds is only suggested to readers, so it need be neither whole nor current. It may be needed just
// when the pool has no time to spare, so it asks at a limited pace, and leaves out the keys that do not fit.
class Canvass {
 public:
  Canvass(io::Loop& loop, Roster& roster) : loop_(loop), roster_(roster) {}

  // Gives what the nodes have said so far, as Index::Suggest does, and asks them for the reader's next try.
  bool Lookup(const std::string& key, wire::Placement& placement);
  // Whether it has only just been asked about the key, so that the nodes have had no time to answer.
  bool Awaits(const std::string& key) const;
  void TakeReport(NodeId holder, const wire::Inventory::Item& item);

 private:
  void Want(const std::string& key);
  void Ask();
  Duration Pause() const;
  void ForgetOld();

  io::Loop& loop_;
  Roster& roster_;
  Index found_;  // It has each key that is asked about, and when that last was as its `last_used`.
  std::deque<std::pair<Time, Entry*>> forget_at_;
  wire::Message question_;
  size_t question_bytes_ = 0;
  Time next_question_ = kLongAgo;
  std::unique_ptr<io::Timer> ask_timer_ = loop_.NewTimer();
  std::unique_ptr<io::Timer> forget_timer_ = loop_.NewTimer();
};

}  // namespace rangewell::meta
