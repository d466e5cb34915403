#include "closed/writers.h"

#include <cstring>
#include <future>

#include "common/clock.h"
#include "common/contents.h"

namespace rangewell::bench {

Writers::Buffers Writers::NewContents(size_t writers, const Shape& shape) {
  Buffers contents(writers);
  for (auto& buffer : contents) {
    buffer.resize(shape.object_bytes());
    Contents(NewNonce(), 0).Fill(0, buffer);
  }
  return contents;
}

Run Writers::Measure(double seconds, uint32_t objects) {
  const Costs before = CostsSoFar(system_);
  std::vector<std::future<std::vector<Sample>>> writers;
  for (const std::vector<std::byte>& contents : contents_) {
    writers.push_back(std::async(std::launch::async, [&] {
      std::vector<Sample> samples;
      for (double began; (began = Now()) < before.seconds + seconds || next_ < objects;) {
        system_.Load(next_++, contents);
        samples.push_back({.wait = Now() - began});
      }
      return samples;
    }));
  }
  Run run;
  for (auto& writer : writers) std::ranges::copy(writer.get(), back_inserter(run.samples));
  run.costs = CostsSoFar(system_) - before;
  run.costs.put_bytes = run.samples.size() * shape_.object_bytes();
  run.costs.replica_bytes = copies_ * run.costs.put_bytes;
  return run;
}

int Writers::CountWrong() {
  int wrong = 0;
  std::vector<std::byte> answer(shape_.read_bytes());
  for (const std::vector<std::byte>& contents : contents_) {
    system_.Load(next_, contents);
    std::promise<Code> read;
    system_.Read(0, next_++, answer, [&](Code code) { read.set_value(code); });
    bool right = read.get_future().get() == Code::kOk;
    for (uint64_t layer = 0; layer < shape_.layers; ++layer) {
      right &= std::memcmp(&answer[layer * shape_.prefix_bytes], &contents[layer * shape_.layer_bytes],
                           shape_.prefix_bytes) == 0;
    }
    wrong += !right;
  }
  return wrong;
}

Report Writers::Fields(const Run& run) {
  const Waits waits(run.samples);
  return {{"puts", run.samples.size()},
          {"gb_per_s", Ratio(run.costs.put_bytes / 1e9, run.costs.seconds)},
          {"p50_ms", waits.PercentileMs(50)},
          {"p99_ms", waits.PercentileMs(99)},
          {"cpu_s_per_gb", Ratio(run.costs.cpu_seconds, run.costs.put_bytes / 1e9)},
          {"wire_ratio", Ratio(run.costs.wire_bytes, run.costs.replica_bytes)}};
}

}  // namespace rangewell::bench
