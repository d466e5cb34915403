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

// Adds the columns for one kind of call.
void Compare(const std::string& call, const std::vector<double>& ours, const std::vector<double>& bare,
             Report& row) {
  const Waits waits(ours);
  row[call + "_ms"] = waits.PercentileMs(50);
  row[call + "_slowest_ms"] = waits.PercentileMs(100);
  row["tcp_" + call + "_ms"] = Waits(bare).PercentileMs(50);
  row[call + "_ratio"] = Ratio(waits.PercentileMs(50), Waits(bare).PercentileMs(50));
}

}  // namespace

IdleTimer::IdleTimer(Connect connect, Options options)
    : connect_(std::move(connect)),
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
  ++objects_;
  Object object{fmt::format("idle-{}-{}", nonce_, objects_), Contents(nonce_, objects_)};
  object.contents.Fill(0, object_);
  if (light_) light_->ReadFromAll();  // Nobody knows yet which nodes the put will go to.
  const double began = Now();
  const Result<bool> stored =
      client_->Put(object.key, {object_}, {.timeout = AsDuration(options_.timeout), .replicas = replicas});
  const double ended = Now();
  Note(stored.status(), ended - began);
  if (!stored.ok()) return;

  object.holders = Must(client_->Stat(object.key)).holders;
  if (const std::optional<std::string> name = row_of(object.holders)) {
    Row& row = rows_[{light_.has_value(), *name}];
    if (light_) light_->ReadFrom(object.holders);
    for (const std::string& holder : object.holders) object.hosts.emplace_back(HostOf(holder));
    row.round_trips.clear();
    for (const std::string& host : object.hosts) row.round_trips.push_back(tcp_.RoundTrip(host));
    std::ranges::sort(row.round_trips);
    row.puts.ours.push_back(ended - began);
    row.puts.bare.push_back(tcp_.Put(object.hosts, object_));
    AddLightReads(object, began, ended, row.puts);
    for (int i = 0; i < options_.reads_per_put; ++i)
      row.read_bytes_between_zones += TimeRead(*client_, tcp_, object, row.reads);
    BareTcpClient new_tcp(options_.tcp_port);
    TimeRead(*connect_(), new_tcp, object, row.first_reads);
    Progress(fmt::format("{}{}: put in {:.0f} ms, last read in {:.0f} ms", *name,
                         light_ ? ", beside a light reader" : "", 1000 * row.puts.ours.back(),
                         1000 * row.reads.ours.back()));
  }
  Note(client_->Remove(object.key).status(), 0);
}

uint64_t IdleTimer::TimeRead(Client& client, BareTcpClient& tcp, const Object& object, Calls& calls) {
  const auto crossed = [this] { return options_.bytes_between_zones ? options_.bytes_between_zones() : 0; };
  std::ranges::fill(answer_, std::byte{0});
  const uint64_t crossed_before = crossed();
  const double began = Now();
  const Status status = client.Read(object.key, {range_}, answer_, {.timeout = AsDuration(options_.timeout)});
  const double ended = Now();
  const uint64_t crossed_after = crossed();
  Note(status, ended - began);
  calls.ours.push_back(status.ok() ? ended - began : options_.timeout);
  wrong_ += status.ok() && !object.contents.Matches({&range_, 1}, answer_);

  // One stream, from whichever holder is faster.
  double fastest = options_.timeout;
  for (const std::string& host : object.hosts) fastest = std::min(fastest, tcp.Read(host, answer_));
  calls.bare.push_back(fastest);
  AddLightReads(object, began, ended, calls);
  return crossed_after - crossed_before;
}

void IdleTimer::Note(const Status& status, double seconds) {
  late_ += seconds > options_.timeout + kLateAfter;
  if (status.ok()) return;
  failures_.push_back(status.ToString());
  Progress(failures_.back());
}

void IdleTimer::AddLightReads(const Object& object, double from, double to, Calls& calls) const {
  if (light_) std::ranges::copy(light_->Reads(object.holders, from, to), back_inserter(calls.light));
}

void IdleTimer::AddTo(Report& report, const Report& columns) const {
  const auto worst = [&](const std::string& field, double value) {
    report[field] = std::max(report.value(field, 0.0), value);
  };
  const auto add = [&](const char* field, uint64_t count) {
    report[field] = report.value(field, uint64_t{0}) + count;
  };
  for (const char* list : {"idle", "idle_failure_causes"}) report.emplace(list, Report::array());
  for (const auto& [key, times] : rows_) {
    const auto& [beside_reader, name] = key;
    Report row = columns;
    row.update({{"light_reader", beside_reader},
                {"holders", name},
                {"round_trips_ms", Report::array()},
                {"objects", times.puts.ours.size()}});
    for (const double seconds : times.round_trips) row["round_trips_ms"].push_back(Ratio(1000 * seconds));
    for (const auto& [call, calls] : {std::pair{std::string("read"), &times.reads}, {"put", &times.puts}}) {
      Compare(call, calls->ours, calls->bare, row);
      worst((beside_reader ? "idle_" : "alone_") + call + "_ratio", row[call + "_ratio"]);
      for (const int percent : {50, 99}) {
        const double wait = Waits(calls->light).PercentileMs(percent);
        row[fmt::format("light_in_{}_p{}_ms", call, percent)] = wait;
        worst(fmt::format("light_p{}_ms", percent), wait);
      }
    }
    Compare("first_read", times.first_reads.ours, times.first_reads.bare, row);
    worst("first_read_ratio", row["first_read_ratio"]);
    if (options_.bytes_between_zones)
      row["far_share"] = Ratio(times.read_bytes_between_zones, times.reads.ours.size() * answer_.size());
    report["idle"].push_back(row);
  }

  const std::vector<Sample> light = light_ ? light_->Reads(light_->nodes()) : std::vector<Sample>();
  add("light_reads", light.size());
  add("light_failures", std::ranges::count(light, Verdict::kFailure, &Sample::verdict));
  add("idle_failures", failures_.size());
  add("idle_wrong", wrong_ + std::ranges::count(light, Verdict::kWrong, &Sample::verdict));
  add("idle_late", late_ + std::ranges::count(light, true, &Sample::late));
  for (const std::string& failure : failures_) report["idle_failure_causes"].push_back(failure);
}

}  // namespace rangewell::bench
