// A system that replays a `slice` plan: its servers on hosts of their own, and a client for each process.
#pragma once

#include <functional>
#include <memory>

#include "pool/network_namespace.h"
#include "rangewell/status.h"
#include "slice/plan.h"

namespace rangewell::bench {

// The calls return at once. `done` runs on another thread.
class SliceClient {
 public:
  using Done = std::function<void(Status)>;
  virtual ~SliceClient() = default;
  virtual void Put(uint32_t object, ConstBuffer contents, Done done) = 0;
  virtual void Read(uint32_t object, Buffer into, double seconds_left, Done done) = 0;
  virtual Counters counters() const = 0;
};

// The constructors start the servers, and leave no thread running, so that the caller can fork.
class SliceSystem {
 public:
  virtual ~SliceSystem() = default;
  virtual NetworkNamespace::Visit VisitHost(uint32_t host) const = 0;
  // Called in a client's process, on its host.
  virtual std::unique_ptr<SliceClient> Connect(uint32_t host) = 0;

  virtual double ServersCpuSeconds() const = 0;
  virtual uint64_t WireBytes() const = 0;

  // As in closed/systems/system.h. It is called during the warm-up, and may call `speed` twice.
  virtual void Tune(const std::function<double()>& /*speed*/) {}
  virtual Report settings() const { return Report::object(); }
};

std::unique_ptr<SliceSystem> StartSlicePool(const SlicePlan& plan);
std::unique_ptr<SliceSystem> StartSliceFloor(const SlicePlan& plan);

}  // namespace rangewell::bench
