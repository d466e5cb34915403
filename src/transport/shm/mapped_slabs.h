// The slabs of one node's memory that a client has mapped. All its connections to that node share them.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "io/loop.h"
#include "io/memory/shared_memory.h"
#include "rangewell/view.h"

namespace rangewell::transport {

// Safe to use from any thread.
class MappedSlabs {
 public:
  // `on_first` is called, on any thread, when the first slab has been mapped.
  explicit MappedSlabs(io::Callback on_first) : on_first_(std::move(on_first)) {}
  ~MappedSlabs() { Close(); }

  // Maps a slab unless it is mapped already. False if the system refuses, or after Close.
  bool Add(uint64_t id, const io::Descriptor& memory);
  std::shared_ptr<const Mapping> Find(uint64_t id) const;
  std::vector<uint64_t> Ids() const;

  // A slab is unmapped, in the background, once it has been retired, and whoever found it has let go.
  void Retire(uint64_t id);
  // Retires them all. The node believes that its connections still have theirs, so those are of no further
  // use.
  void Close();
  bool closed() const { return closed_; }

 private:
  class Slab;

  io::Callback on_first_;
  mutable std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<Slab>> slabs_;
  std::atomic<bool> closed_ = false;
};

}  // namespace rangewell::transport
