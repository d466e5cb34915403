#include "idle/idle_timer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/ids.h"
#include "common/clock.h"
#include "common/must.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kLayers = 80;

Duration AsDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Adds the columns for one kind of call, and returns its ratio to bare TCP.
double Compare(const std::string& call, const std::vector<double>& ours, const std::vector<double>& bare,
               Report& row) {
  const Waits waits(ours);
  row[call + "_ms"] = waits.PercentileMs(50);
  row[call + "_slowest_ms"] = waits.PercentileMs(100);
  row["tcp_" + call + "_ms"] = Waits(bare).PercentileMs(50);
  return row[call + "_ratio"] = Ratio(waits.PercentileMs(50), Waits(bare).PercentileMs(50));
}

}  // namespace

IdleTimer::IdleTimer(Client& client, Options options)
    : client_(client),
      options_(std::move(options)),
      range_{
          .length = options_.read_bytes / kLayers, .stride = options_.put_bytes / kLayers, .count = kLayers},
      object_(options_.put_bytes),
      answer_(range_.length * kLayers),
      tcp_(options_.tcp_port) {
  if (range_.length == 0 || range_.length > range_.stride)
    throw std::invalid_argument("a read must take at least 80 bytes, and no more than a put stores");
}

void IdleTimer::TimeOneObject(uint32_t replicas, const RowOf& row_of) {
  const std::string key = fmt::format("idle-{}-{}", nonce_, ++objects_);
  const Contents contents(nonce_, objects_);
  contents.Fill(0, object_);
  const double began = Now();
  const Result<bool> stored =
      client_.Put(key, {object_}, {.timeout = AsDuration(options_.timeout), .replicas = replicas});
  const double put_seconds = Now() - began;
  if (!stored.ok()) return NoteFailure(stored.status());

  const std::vector<std::string> holders = Must(client_.Stat(key)).holders;
  if (const std::optional<std::string> name = row_of(holders)) {
    Row& row = rows_[*name];
    std::vector<std::string> hosts;
    for (const std::string& holder : holders) hosts.emplace_back(HostOf(holder));
    row.round_trips.clear();
    for (const std::string& host : hosts) row.round_trips.push_back(tcp_.RoundTrip(host));
    std::ranges::sort(row.round_trips);
    row.puts.push_back(put_seconds);
    row.bare_puts.push_back(tcp_.Put(hosts, object_));
    for (int i = 0; i < options_.reads_per_put; ++i) {
      TimeRead(key, contents, row);
      // One stream, from whichever holder is faster.
      double fastest = options_.timeout;
      for (const std::string& host : hosts) fastest = std::min(fastest, tcp_.Read(host, answer_));
      row.bare_reads.push_back(fastest);
    }
    Progress(fmt::format("{}: put in {:.0f} ms, last read in {:.0f} ms", *name, 1000 * put_seconds,
                         1000 * row.reads.back()));
  }
  if (const Result<bool> removed = client_.Remove(key); !removed.ok()) NoteFailure(removed.status());
}

void IdleTimer::TimeRead(const std::string& key, const Contents& contents, Row& row) {
  const auto crossed = [this] { return options_.bytes_between_zones ? options_.bytes_between_zones() : 0; };
  std::ranges::fill(answer_, std::byte{0});
  const uint64_t crossed_before = crossed();
  const double began = Now();
  const Status status = client_.Read(key, {range_}, answer_, {.timeout = AsDuration(options_.timeout)});
  row.reads.push_back(status.ok() ? Now() - began : options_.timeout);
  row.read_bytes_between_zones += crossed() - crossed_before;
  if (!status.ok()) return NoteFailure(status);
  wrong_ += !contents.Matches({&range_, 1}, answer_);
}

void IdleTimer::NoteFailure(const Status& status) {
  failures_.push_back(status.ToString());
  Progress(failures_.back());
}

Report IdleTimer::Summary() const {
  Report report = {{"idle", Report::array()}};
  double worst_read = 0, worst_put = 0;
  for (const auto& [name, times] : rows_) {
    Report row = {{"holders", name}, {"round_trips_ms", Report::array()}, {"objects", times.puts.size()}};
    for (const double seconds : times.round_trips) row["round_trips_ms"].push_back(Ratio(1000 * seconds));
    worst_read = std::max(worst_read, Compare("read", times.reads, times.bare_reads, row));
    worst_put = std::max(worst_put, Compare("put", times.puts, times.bare_puts, row));
    if (options_.bytes_between_zones)
      row["far_share"] = Ratio(times.read_bytes_between_zones, times.reads.size() * answer_.size());
    report["idle"].push_back(row);
  }
  report.update({{"idle_read_ratio", worst_read},
                 {"idle_put_ratio", worst_put},
                 {"idle_failures", failures_.size()},
                 {"idle_failure_causes", failures_},
                 {"idle_wrong", wrong_}});
  return report;
}

}  // namespace rangewell::bench
