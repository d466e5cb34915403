// The parts of the benchmarks that lean on the kernel: links that honour marks, and the watch on the machine.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include "closed/systems/socket.h"
#include "common/sandbox.h"
#include "pool/network.h"
#include "pool/warnings.h"

namespace rangewell::bench {
namespace {

constexpr int kNoNamespaces = 77;

// Host 0 sends host 1 many marked packets and then an unmarked one. Returns whether that one overtook any.
bool UnmarkedPacketOvertakes(const Network& network) {
  const auto open = [&](size_t host) {
    const NetworkNamespace::Visit visit(&network.host(host));
    return Socket(socket(AF_INET, SOCK_DGRAM, 0));
  };
  const Socket sender = open(0), receiver = open(1);
  receiver.SetTimeout(30);
  const sockaddr_in to{AF_INET, htons(7000), {inet_addr(Network::Address(1).c_str())}};
  if (bind(receiver.fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return false;
  if (connect(sender.fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) return false;
  std::vector<int> marks(30, IPTOS_CLASS_CS1);
  marks.push_back(0);
  std::array<int, 250> packet;
  for (const int mark : marks) {
    setsockopt(sender.fd(), IPPROTO_IP, IP_TOS, &mark, sizeof mark);
    packet.fill(mark);
    sender.Send(packet.data(), sizeof packet);
  }
  for (size_t i = 0; i < marks.size(); ++i) {
    if (!receiver.Receive(packet.data(), sizeof packet)) return false;
  }
  return packet[0] == IPTOS_CLASS_CS1;
}

TEST(Network, WithPriorityEachEndOfALinkServesUnmarkedPacketsFirst) {
  for (const std::vector<double>& caps_mbit : {std::vector{10.0, 0.0}, {0.0, 10.0}}) {
    const int status = RunSandboxed([&] {
      if (!EnterNewNetwork()) return kNoNamespaces;
      Network network(caps_mbit, {}, /*link_faults=*/false, /*priority=*/true);
      network.CapLinks();
      // If the sender is held up, the queue has drained by the time of its last packet.
      for (int tries = 0; tries < 20; ++tries) {
        if (UnmarkedPacketOvertakes(network)) return 0;
      }
      return 1;
    });
    if (status == kNoNamespaces) GTEST_SKIP() << "capped links need network namespaces, which need root";
    EXPECT_EQ(status, 0) << "the sender's cap was " << caps_mbit[0];
  }
}

TEST(Warnings, AStepOfTheWallClockIsReported) {
  const auto watch = [] {
    WatchMachine([](double time) {
      static int readings = 0;
      return time + (readings++ < 3 ? 1000 : 998);
    });
    for (const double limit = Now() + 60; Now() < limit; SleepFor(0.01)) {
      if (MachineWarnings().dump().find("stepped by -2000 ms") != std::string::npos)
        return MachineWarnings(Now()).dump().find("stepped") == std::string::npos ? 0 : 1;
    }
    return 1;
  };
  EXPECT_EQ(RunSandboxed(watch), 0);
}

TEST(Warnings, TheBenchmarksOwnLagIsReportedForEachSystem) {
  Report clean = {{"warnings", Report::array()}, {"generator_lag_p99_ms", 0.2}, {"waiting_for_checks", 0}};
  Report spoiled = clean;
  spoiled["generator_lag_p99_ms"] = 40;
  spoiled["against"]["floor"]["waiting_for_checks"] = 0.3;
  AddWarnings(clean);
  AddWarnings(spoiled);
  EXPECT_EQ(clean["warnings"], Report::array());
  EXPECT_THAT(spoiled["warnings"].get<std::vector<std::string>>(),
              testing::ElementsAre(testing::HasSubstr("rangewell"), testing::HasSubstr("floor")));
}

}  // namespace
}  // namespace rangewell::bench
