#include "scenarios/traffic.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/coding.h"

namespace rangewell::bench {
namespace {

double Fraction(Random& random) { return std::uniform_real_distribution()(random); }

struct Object {
  uint32_t key;
  uint64_t size;
  double readable;
};

}  // namespace

Range Prefix(uint64_t object_bytes, double share) {
  const uint64_t layer = object_bytes / kLayers;
  return {.length = std::max<uint64_t>(std::llround(layer * share), 1), .stride = layer, .count = kLayers};
}

std::vector<double> Arrivals(Random& random, double rate, double from, double to) {
  std::vector<double> times;
  if (rate <= 0) return times;
  std::exponential_distribution gap(rate);
  for (double t = from + gap(random); t < to; t += gap(random)) times.push_back(t);
  return times;
}

uint32_t AnyOf(Random& random, uint32_t count) { return random() % count; }

std::discrete_distribution<uint32_t> Zipf(uint32_t ranks, double exponent) {
  std::vector<double> weights;
  for (uint32_t rank = 1; rank <= ranks; ++rank) weights.push_back(std::pow(rank, -exponent));
  return {weights.begin(), weights.end()};
}

double Traffic::MeanSize() const {
  return smallest == largest ? smallest : (largest - smallest) / std::log(1.0 * largest / smallest);
}

void Traffic::FillPool(const PoolShape& pool) {
  const uint64_t capacity = pool.nodes * pool.node_bytes / pool.replicas;
  stored_bytes = capacity * 1.05;
  read_bytes = capacity / 2;
}

Traffic PeakTraffic(const Workload& workload, std::optional<double> reads_per_s) {
  constexpr double kReadsPerHost = 50'000.0 / 600;
  constexpr double kReadsPerPut = 20;
  Traffic traffic{.clients = workload.clients};
  traffic.reads_per_s = reads_per_s.value_or(kReadsPerHost * workload.pool.nodes);
  traffic.puts_per_s = traffic.reads_per_s / kReadsPerPut;
  traffic.FillPool(workload.pool);
  return traffic;
}

uint32_t AddTraffic(const Traffic& traffic, Random& random, Workload& workload, double watch) {
  const uint8_t label = workload.AddLabel(traffic.name);
  std::vector<Object> objects;
  const auto put = [&](double t) {
    const double size =
        traffic.smallest * std::pow(1.0 * traffic.largest / traffic.smallest, Fraction(random));
    const uint64_t layer = static_cast<uint64_t>(size) / kLayers;
    const Object& object = objects.emplace_back(
        Object{.key = workload.AddKey(fmt::format("{}-{}", traffic.name, objects.size())),
               .size = (traffic.whole_pages ? InWholePages(layer) : layer) * kLayers,
               .readable = t + traffic.readable_after});
    Op& op = workload.Put(t, AnyOf(random, traffic.clients), object.key, object.size);
    op.label = label;
    if (t != kSetUp) op.deadline = traffic.put_deadline;
    return object.size;
  };
  const uint32_t ranks = std::max(1.0, traffic.read_bytes / traffic.MeanSize());
  for (uint64_t stored = 0; stored < traffic.stored_bytes || objects.size() < ranks;) stored += put(kSetUp);
  for (const double t : Arrivals(random, traffic.puts_per_s, traffic.from, workload.end)) put(t);

  // Object i has place i mod `ranks` in a ring, and each place has its rank for good.
  std::vector<uint32_t> place_of_rank(ranks);
  std::iota(place_of_rank.begin(), place_of_rank.end(), 0);
  std::ranges::shuffle(place_of_rank, random);
  const auto object_at = [&](double t, uint32_t rank) -> const Object& {
    const size_t newest = std::ranges::upper_bound(objects, t, {}, &Object::readable) - objects.begin() - 1;
    return objects[newest - (newest + ranks - place_of_rank[rank]) % ranks];
  };

  auto zipf = Zipf(ranks, traffic.zipf_exponent);
  for (const double t : Arrivals(random, traffic.reads_per_s, traffic.from, workload.end)) {
    const uint32_t rank = traffic.uniform_keys ? AnyOf(random, ranks) : zipf(random);
    const Object& object = object_at(t, rank);
    const double share =
        traffic.vary_prefix ? 0.01 + 0.99 * std::pow(Fraction(random), 0.99 / 0.29 - 1) : traffic.prefix;
    Range range = Prefix(object.size, share);
    if (const uint64_t page = PageBytesOf(range.stride); traffic.whole_pages)
      range.length = std::max<uint64_t>((range.length + page / 2) / page, 1) * page;
    Op& op = workload.Read(t, AnyOf(random, traffic.clients), object.key, {&range, 1});
    op.deadline = traffic.read_deadline;
    op.label = label;
    for (uint32_t i = 1; i < traffic.objects_per_read; ++i) {
      const Object& next = object_at(t, (rank + i) % ranks);
      const Range more = Prefix(next.size, share);
      workload.AlsoRead(next.key, {&more, 1});
    }
  }
  return object_at(watch, 0).key;
}

}  // namespace rangewell::bench
