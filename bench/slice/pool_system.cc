// Rangewell in `slice`, with the defaults of its servers and its clients.
#include "common/must.h"
#include "pool/pool.h"
#include "slice/system.h"

namespace rangewell::bench {
namespace {

class PoolClient final : public SliceClient {
 public:
  PoolClient(const SlicePlan& plan, const std::string& address)
      : plan_(plan), client_(Must(Client::Connect(address, {.connect_timeout = std::chrono::seconds(30)}))) {}

  void Put(uint32_t object, ConstBuffer contents, Done done) override {
    client_->PutAsync(std::to_string(object), {contents}, {},
                      [done = std::move(done)](const Result<bool>& stored) { done(stored.status()); });
  }

  void Read(uint32_t object, Buffer into, double seconds_left, Done done) override {
    const Status refusal = client_->TryReadAsync(
        {{std::to_string(object), {plan_.objects[object].prefixes()}, {into}}},
        {.timeout = duration_cast<Duration>(std::chrono::duration<double>(seconds_left))}, done);
    if (!refusal.ok()) done(refusal);
  }

  Counters counters() const override { return client_->counters(); }

 private:
  const SlicePlan& plan_;
  const std::unique_ptr<Client> client_;
};

class PoolSystem final : public SliceSystem {
 public:
  explicit PoolSystem(const SlicePlan& plan)
      : plan_(plan),
        pool_({.nodes = SlicePlan::kHosts,
               .node_bytes = plan.node_bytes,
               .replicas = SlicePlan::kReplicas,
               .etcds = 3,
               .hosts = true}) {
    pool_.AwaitServing();
  }

  NetworkNamespace::Visit VisitHost(uint32_t host) const override { return pool_.VisitHost(host); }
  std::unique_ptr<SliceClient> Connect(uint32_t /*host*/) override {
    return std::make_unique<PoolClient>(plan_, pool_.address());
  }
  double ServersCpuSeconds() const override { return pool_.CpuSeconds(); }
  uint64_t WireBytes() const override { return pool_.WireBytes(); }

 private:
  const SlicePlan& plan_;
  Pool pool_;
};

}  // namespace

std::unique_ptr<SliceSystem> StartSlicePool(const SlicePlan& plan) {
  return std::make_unique<PoolSystem>(plan);
}

}  // namespace rangewell::bench
