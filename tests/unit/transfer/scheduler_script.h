// The words in which the scheduler's tests are written. A script submits jobs, says how their chunks went,
// and looks at what the scheduler asks for next. No network and no clock is involved.
#pragma once

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "base/limits.h"
#include "transfer/schedule/scheduler.h"

namespace rangewell::transfer {

class SchedulerScript : public testing::Test {
 protected:
  struct Request {
    std::string job;
    Permit permit;
    Time sent;
  };

  // How a node and the path to it behave.
  struct Path {
    double rate = 12.5e6;
    Duration round_trip = 100us;
    Duration queue{};  // That others keep on the path.
    Duration held{};   // For which each chunk then waits for a processor.
  };

  void TearDown() override {
    for (auto& [name, job] : jobs_) scheduler.Cancel(*job.state, now);
  }

  void Submit(const std::string& name, uint64_t bytes, const std::vector<Provider>& sources,
              JobSpec spec = {}) {
    OwnedJob& job = jobs_[name];
    job.whole = {0, bytes};
    spec.pieces = {&job.whole, 1};
    spec.bytes = bytes;
    spec.alignment = 4 * kKiB;
    job.state.emplace(spec, now);
    job.state->owner = const_cast<std::string*>(&jobs_.find(name)->first);
    scheduler.SetSources(*job.state, sources, now);
    TakeOrders();
  }

  void Cancel(const std::string& job) {
    scheduler.Cancel(*jobs_.at(job).state, now);
    in_flight.remove_if([&](const Request& request) { return request.job == job; });
    TakeOrders();
  }

  bool Complete(const std::string& job) { return jobs_.at(job).state->complete(); }

  // The oldest request in flight to that node.
  std::list<Request>::iterator RequestTo(const std::string& node) {
    return std::ranges::find(in_flight, node, [](const Request& request) { return request.permit.node; });
  }

  int64_t RequestsTo(const std::string& node) const {
    return std::ranges::count(in_flight, node, [](const Request& request) { return request.permit.node; });
  }

  void End(std::list<Request>::iterator request, Reply reply) {
    const Request ended = *request;
    in_flight.erase(request);
    scheduler.OnReply(*jobs_.at(ended.job).state, ended.permit.id, reply, now);
    TakeOrders();
  }

  // Lets time pass until the request's check is due, and says how far it has got by then.
  Decision Tick(std::list<Request>::iterator request, Progress progress = {}) {
    now = std::max(now, request->permit.check_at);
    if (progress.last_byte == Time()) progress.last_byte = request->sent;
    const Decision decision =
        scheduler.OnTick(*jobs_.at(request->job).state, request->permit.id, progress, now);
    request->permit.check_at = decision.check_at;
    TakeOrders();
    return decision;
  }

  // Delivers the oldest request, as one link would that carries one chunk at a time.
  void DeliverNext() {
    const Request& request = in_flight.front();
    const Path& path = paths[request.permit.node];
    const uint64_t bytes = request.permit.chunk.bytes;
    const Time first_byte = std::max(now, request.sent + path.round_trip + path.queue + path.held);
    now = first_byte + FromSeconds(static_cast<double>(bytes) / path.rate);
    bytes_from[request.permit.node] += bytes;
    End(in_flight.begin(), {.outcome = Reply::kDelivered,
                            .bytes = bytes,
                            .sent = request.sent,
                            .first_byte = first_byte,
                            .last_byte = now,
                            .first_held = path.held,
                            .last_held = path.held});
  }

  // Delivers everything, and gives how long that took.
  Duration Drain() {
    const Time began = now;
    while (!in_flight.empty()) DeliverNext();
    return now - began;
  }

  // Has the scheduler meet these nodes a few times, and learn the link's rate.
  void WarmUp(const std::vector<Provider>& sources, uint64_t bytes = 200 * kKiB) {
    for (int i = 0; i < 12; ++i) {
      Submit("warm-up " + std::to_string(++warm_ups_), bytes, {sources[i % sources.size()]});
      Drain();
      now += 50ms;
    }
    bytes_from.clear();
    requests = 0;
  }

  Scheduler scheduler{1};
  Time now{1h};
  std::map<std::string, Path> paths;
  std::list<Request> in_flight;
  std::map<std::string, uint64_t> bytes_from;
  int requests = 0;

 private:
  struct OwnedJob {
    Piece whole;
    std::optional<Scheduler::Job> state;
  };

  void TakeOrders() {
    for (const Scheduler::Order& order : std::exchange(scheduler.orders(), {})) {
      const auto& job = *static_cast<const std::string*>(order.job->owner);
      in_flight.push_back({job, order.permit, now});
      ++requests;
    }
  }

  std::map<std::string, OwnedJob> jobs_;
  int warm_ups_ = 0;
};

}  // namespace rangewell::transfer
