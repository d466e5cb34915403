#include "monitor/metrics.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <limits>

#include "wire/message_counts.h"

namespace rangewell::monitor {
namespace {

using prometheus::MetricType;

double ResidentBytes() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return static_cast<double>(resident_pages * getpagesize());
}

}  // namespace

Metrics::Metrics(const std::string& role) {
  Gauge("build_info", "Always 1. Its labels say what is running.", 1,
        {{"role", role}, {"version", RANGEWELL_VERSION}});
  Gauge("process_resident_bytes", "The memory that this process occupies.", ResidentBytes());
  Add("process_cpu_seconds_total", "The processor time that this process has used.", MetricType::Counter, {})
      .counter.value = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  prefix_ += role + "_";
}

void Metrics::Gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  Add(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::Counter(const std::string& name, const std::string& help, uint64_t value, Labels labels) {
  Add(name, help, MetricType::Counter, std::move(labels)).counter.value = static_cast<double>(value);
}

void Metrics::Durations(const std::string& name, const std::string& help,
                        std::initializer_list<const Histogram*> histograms, Labels labels, Duration least,
                        Duration most) {
  auto& series = Add(name, help, MetricType::Histogram, std::move(labels)).histogram;
  for (size_t bucket = 0; bucket < Histogram::kBuckets; ++bucket) {
    for (const Histogram* histogram : histograms) series.sample_count += histogram->count(bucket);
    const Duration bound = Histogram::UpperBound(bucket);
    if (bound >= least && bound <= most) series.bucket.push_back({series.sample_count, Seconds(bound)});
  }
  series.bucket.push_back({series.sample_count, std::numeric_limits<double>::infinity()});
  for (const Histogram* histogram : histograms) series.sample_sum += histogram->total_seconds();
}

void Metrics::Messages() {
  for (const wire::MessageCount& count : wire::MessageCounts()) {
    const Labels labels = {{"direction", count.direction == wire::Direction::kSent ? "sent" : "received"},
                           {"kind", std::string(count.kind)}};
    Counter("messages_total", "Messages on connections that carry no objects' bytes.", count.messages,
            labels);
    Counter("message_bytes_total", "The bytes of those messages.", count.bytes, labels);
  }
}

Response Metrics::Render() const {
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = prometheus::TextSerializer().Serialize(families_)};
}

std::string Metrics::NameOf(wire::Answer answer) {
  std::string name = wire::Answer_Name(answer);
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return name;
}

prometheus::ClientMetric& Metrics::Add(const std::string& name, const std::string& help, MetricType type,
                                       Labels labels) {
  auto family = std::ranges::find(families_, prefix_ + name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {prefix_ + name, help, type});
  labels.insert(labels.end(), common_.begin(), common_.end());
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace rangewell::monitor
