// The input steers a hostile tenant of a simulated pool. Meanwhile every call of an honest tenant must
// succeed, and pass the simulator's checks. libFuzzer's own limits bound the memory.
#include "fuzzing.h"
#include "random/hostile_tenant.h"

namespace rangewell::fuzz {
namespace {

// As in servers_fuzz.cc, a crash may need the inputs before it too: run again with the same -seed.
constexpr int kInputsPerPool = 500;
constexpr int kInputsPerHonestPut = 20;
constexpr size_t kSize = 10'000;

struct Target {
  Target()
      : pool(1, {.nodes = 3, .metas = 1, .clients = 1, .shards = 1, .tokens = true}),
        hostile(pool, [this](uint64_t most) { return input.UpTo(most); }) {
    pool.AwaitServing();
    RW_CHECK(pool.Await(pool.Put(0, "kept", kSize)).yes);
  }

  sim::Simulation pool;
  Input input{""};
  sim::HostileTenant hostile;
  int inputs = 0;
};

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  static std::optional<Target> target;
  if (!target || ++target->inputs == kInputsPerPool) target.emplace();
  sim::Simulation& pool = target->pool;

  for (target->input = input; !target->input.empty();) {
    target->hostile.Act();
    pool.RunFor(100us * (1 << target->input.UpTo(7)));
  }
  if (target->inputs % kInputsPerHonestPut == 0) {
    RW_CHECK(pool.Await(pool.Put(0, "new", kSize)).yes);
    RW_CHECK(pool.Await(pool.Remove(0, "new")).yes);
  }
  const bool read = pool.Await(pool.Read(0, {{"kept", {{0, kSize}}}})).ok();
  if (pool.violations().any()) std::fprintf(stderr, "%s\n", pool.violations().first().c_str());
  RW_CHECK(read && !pool.violations().any());
}

}  // namespace rangewell::fuzz
