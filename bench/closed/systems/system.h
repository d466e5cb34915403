// A store under closed-loop test: Rangewell, or something it is compared with.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "common/report.h"
#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::bench {

// Objects are numbered from 0, and all have the same layers. A read takes the same prefix of each layer.
struct Shape {
  uint32_t objects = 0;
  uint64_t layers = 0;
  uint64_t layer_bytes = 0;
  uint64_t prefix_bytes = 0;

  uint64_t object_bytes() const { return layers * layer_bytes; }
  uint64_t read_bytes() const { return layers * prefix_bytes; }
  Range prefixes() const { return {0, prefix_bytes, layer_bytes, layers}; }
  uint64_t data_bytes() const { return objects * object_bytes(); }
};

// What every system is given.
struct Deployment {
  Shape shape;
  int nodes = 0;
  int node_threads = 0;
  int readers = 0;
  std::chrono::duration<double> deadline{10};  // Of a read.
  int replicas = 2;                            // Of Rangewell's.
  int copies = 1;  // That the others store. Where puts are measured, they store as many as Rangewell.
  bool on_nodes_host = false;  // Otherwise clients stand for hosts with no node, and share no memory.
  uint64_t disk_bytes = 0;     // Of each of Rangewell's nodes.
  int clients = 0;             // Of Rangewell's, if more than one for each node.
  bool coded = false;          // Whether Rangewell stores its objects through the bf16 coder.
};

// Constructors and Load throw std::runtime_error if the system can't be started or filled.
class System {
 public:
  using Done = std::function<void(Code)>;
  virtual ~System() = default;

  // Stores an object. Several threads call this at once. An object whose number is past the shape's may take
  // the place of the one `shape.objects` before it.
  virtual void Load(uint32_t object, ConstBuffer contents) = 0;

  // Starts a read of the prefixes into the start of `into`. A reader has one read at a time, and may start
  // its next from inside `done`.
  virtual void Read(int reader, uint32_t object, Buffer into, Done done) = 0;

  // A system that can work in several ways calls `speed` with each, and keeps the way for which it returns
  // most. Its settings say which that was.
  virtual void Tune(const std::function<double()>& /*speed*/) {}
  virtual Report settings() const { return Report::object(); }

  // What a read leaves in `into`.
  virtual Range Delivered(const Shape& shape) const { return shape.prefixes(); }

  // The processes whose CPU time counts: its servers, and its clients wherever they run.
  virtual std::vector<pid_t> processes() const = 0;

  // Totals of `lookups` and `requests`, if the system can tell.
  virtual std::optional<Counters> counters() const { return std::nullopt; }
};

}  // namespace rangewell::bench
