// Bytes of an object that are used where they lie, in the memory of the node on this host. A device can copy
// straight from there. Client::OpenView makes a View.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "rangewell/types.h"

namespace rangewell {

// A read-only part of the node's memory. It stays at its address, with the same physical pages, for as long
// as a pointer to it exists, so it can be registered with a device once and used by many views. Only the
// bytes under an open view mean anything. A forked child does not inherit it, and faults if it touches those
// addresses.
class Mapping {
 public:
  virtual ~Mapping() = default;

  virtual ConstBuffer bytes() const = 0;
  // No further view will use it. Unregister it and let it go, or its memory stays allocated.
  virtual bool retired() const = 0;
};

struct ViewOptions {
  Duration timeout = std::chrono::seconds(5);  // For opening it. An open view has no deadline.
  std::optional<Version> version = {};         // If set, any other version is a miss.
  bool accept_expired = false;                 // These two are as in ReadOptions.
  bool fail_fast = false;
};

// Its bytes have been verified, and do not change until it and all its copies have been destroyed or assigned
// to, on any thread. That holds even if the object is removed, the node dies, or the Client is destroyed.
struct View {
  struct Span {
    ConstBuffer bytes;
    size_t mapping = 0;  // An index into `mappings`.
  };

  Version version;
  std::vector<Span>
      spans;  // Joined, they are the ranges' bytes. Those that are adjacent in memory are merged.
  std::vector<std::shared_ptr<const Mapping>> mappings;
  std::shared_ptr<void> pin;  // What keeps the node from reusing the bytes.
};

}  // namespace rangewell
