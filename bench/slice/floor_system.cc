// The floor in `slice`. Every object's places are worked out beforehand, so its clients look nothing up. Each
// server's memory is a ring, in which a new object overwrites the oldest.
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <numeric>

#include "closed/systems/connections.h"
#include "closed/systems/floor_client.h"
#include "closed/systems/servers.h"
#include "common/usage.h"
#include "pool/network.h"
#include "replay/shared_state.h"
#include "slice/system.h"

namespace rangewell::bench {
namespace {

constexpr uint16_t kPort = 7400;
constexpr int kServerThreads = 8;   // As a node has.
constexpr int kClientThreads = 16;  // As a client has.

struct Place {
  uint32_t host;
  uint64_t offset;
};
using Places = std::vector<std::array<Place, SlicePlan::kReplicas>>;

// Each object goes to the hosts that have been given least, so that all rings turn at the same pace.
Places PlaceObjects(const SlicePlan& plan) {
  std::array<uint64_t, SlicePlan::kHosts> given{};
  std::array<uint32_t, SlicePlan::kHosts> hosts{};
  std::iota(hosts.begin(), hosts.end(), 0);
  Places places(plan.objects.size());
  for (size_t object = 0; object < places.size(); ++object) {
    const uint64_t size = plan.objects[object].size();
    std::ranges::stable_sort(hosts, {}, [&](uint32_t host) { return given[host]; });
    for (size_t copy = 0; copy < SlicePlan::kReplicas; ++copy) {
      uint64_t& total = given[hosts[copy]];
      if (const uint64_t room = plan.node_bytes - total % plan.node_bytes; room < size) total += room;
      places[object][copy] = {hosts[copy], total % plan.node_bytes};
      total += size;
    }
  }
  return places;
}

Status StatusOf(bool moved) { return moved ? Status() : Status(Code::kUnavailable, "a connection broke"); }

class FloorClient final : public SliceClient {
 public:
  FloorClient(const SlicePlan& plan, const Places& places, const std::atomic<bool>& zero_copy, uint32_t host)
      : plan_(plan), places_(places), zero_copy_(zero_copy), host_(host) {
    for (uint32_t i = 0; i < SlicePlan::kHosts; ++i) connections_.AddServer(kPort, Network::Address(i));
  }

  // Sends to all the copies at once.
  void Put(uint32_t object, ConstBuffer contents, Done done) override {
    struct Progress {
      std::atomic<uint32_t> left = SlicePlan::kReplicas;
      std::atomic<bool> whole = true;
    };
    const auto progress = std::make_shared<Progress>();
    for (const Place& place : places_[object]) {
      boost::asio::post(threads_, [=, this] {
        const auto write = [&](const Socket& socket) {
          return FloorWrite(socket, place.offset, contents, zero_copy_);
        };
        if (!connections_.With(place.host, write)) progress->whole = false;
        if (--progress->left == 0) done(StatusOf(progress->whole));
      });
    }
  }

  void Read(uint32_t object, Buffer into, double /*seconds_left*/, Done done) override {
    const auto& copies = places_[object];
    const auto own = std::ranges::find(copies, host_, &Place::host);
    const uint64_t request = requests_++;
    const Place place = own != copies.end() ? *own : copies[request % copies.size()];
    Range runs = plan_.objects[object].prefixes();
    runs.offset = place.offset;
    boost::asio::post(threads_, [=, this, done = std::move(done)] {
      done(StatusOf(connections_.With(
          place.host, [&](const Socket& socket) { return FloorRead(socket, runs, into, zero_copy_); })));
    });
  }

  Counters counters() const override { return {.requests = requests_}; }

 private:
  const SlicePlan& plan_;
  const Places& places_;
  const std::atomic<bool>& zero_copy_;
  const uint32_t host_;
  std::atomic<uint64_t> requests_ = 0;
  Connections connections_;
  boost::asio::thread_pool threads_{kClientThreads};
};

class FloorSystem final : public SliceSystem {
 public:
  explicit FloorSystem(const SlicePlan& plan) : plan_(plan), places_(PlaceObjects(plan)) {
    for (uint32_t host = 0; host < SlicePlan::kHosts; ++host) {
      const auto visit = VisitHost(host);
      servers_.Start({launch::ThisProgram(), "floor-server", Network::Address(host), std::to_string(kPort),
                      std::to_string(plan.node_bytes), std::to_string(kServerThreads)});
    }
  }

  NetworkNamespace::Visit VisitHost(uint32_t host) const override {
    return NetworkNamespace::Visit(&network_.host(host));
  }
  std::unique_ptr<SliceClient> Connect(uint32_t host) override {
    return std::make_unique<FloorClient>(plan_, places_, zero_copy_[0], host);
  }

  double ServersCpuSeconds() const override {
    double total = 0;
    for (const pid_t pid : servers_.pids()) total += CpuSeconds(pid);
    return total;
  }
  uint64_t WireBytes() const override { return network_.WireBytes(); }

  void Tune(const std::function<double()>& speed) override {
    zero_copy_[0] = ZeroCopyIsFaster([&](bool zero_copy) {
      zero_copy_[0] = zero_copy;
      return speed();
    });
  }
  Report settings() const override { return {{"zero_copy", zero_copy_[0].load()}}; }

 private:
  const SlicePlan& plan_;
  const Places places_;
  const Network network_{/*caps_mbit=*/std::vector<double>(SlicePlan::kHosts)};
  Servers servers_;
  SharedArray<std::atomic<bool>> zero_copy_{1};
};

}  // namespace

std::unique_ptr<SliceSystem> StartSliceFloor(const SlicePlan& plan) {
  return std::make_unique<FloorSystem>(plan);
}

}  // namespace rangewell::bench
