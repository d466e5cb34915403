// One answer to /metrics. The servers keep plain counters and know nothing of Prometheus: each scrape copies
// them into this.
#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "base/histogram.h"
#include "monitor/http_server.h"
#include "wire/messages.pb.h"

namespace rangewell::monitor {

class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Every name is given without its beginning, which is "rangewell_" and `role`.
  explicit Metrics(const std::string& role);

  void Gauge(const std::string& name, const std::string& help, double value, Labels labels = {});
  void Counter(const std::string& name, const std::string& help, uint64_t value, Labels labels = {});

  // Has the buckets whose bounds lie from `least` to `most`. The second adds some histograms up.
  void Durations(const std::string& name, const std::string& help, const Histogram& histogram,
                 Duration least = 50us, Duration most = 20s) {
    Durations(name, help, {&histogram}, {}, least, most);
  }
  void Durations(const std::string& name, const std::string& help,
                 std::initializer_list<const Histogram*> histograms, Labels labels, Duration least = 50us,
                 Duration most = 20s);

  // One series for each of `answers`, labelled with its name. `counts` is indexed by answer.
  void ByAnswer(const std::string& name, const std::string& help, const auto& counts,
                std::initializer_list<wire::Answer> answers) {
    for (wire::Answer answer : answers) Counter(name, help, counts[answer], {{"answer", NameOf(answer)}});
  }

  // What this process's channels have carried, by direction and kind.
  void Messages();

  // Of every series that is added from now on.
  void SetCommonLabels(Labels labels) { common_ = std::move(labels); }

  Response Render() const;

 private:
  static std::string NameOf(wire::Answer answer);
  prometheus::ClientMetric& Add(const std::string& name, const std::string& help, prometheus::MetricType type,
                                Labels labels);

  std::string prefix_ = "rangewell_";
  Labels common_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace rangewell::monitor
