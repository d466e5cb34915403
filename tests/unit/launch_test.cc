#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <thread>

#include "launch/ports.h"
#include "launch/process.h"

namespace rangewell::launch {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

uint16_t PortOf(const std::string& address) { return std::stoi(address.substr(address.find(':') + 1)); }

TEST(PortReservations, KeepsAPortFromOtherLaunchersButNotFromItsServer) {
  PortReservations mine, theirs;
  const uint16_t port = PortOf(*mine.Reserve());
  EXPECT_NE(PortOf(*theirs.Reserve("127.0.0.1", port)), port);

  const int server = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(bind(server, reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_EQ(listen(server, 1), 0);
  close(server);
}

TEST(PortReservations, GivesAPreferredPortAgainAsSoonAsItsServerHasEnded) {
  auto first = std::make_unique<PortReservations>();
  const uint16_t port = PortOf(*first->Reserve());
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int server = socket(AF_INET, SOCK_STREAM, 0);
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  ASSERT_EQ(bind(server, reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  ASSERT_EQ(listen(server, 1), 0);
  first.reset();
  EXPECT_NE(PortOf(*PortReservations().Reserve("127.0.0.1", port)), port);

  ASSERT_EQ(connect(client, reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
  close(accept(server, nullptr, nullptr));  // The end that closes first lingers.
  close(client);
  close(server);
  EXPECT_EQ(PortOf(*PortReservations().Reserve("127.0.0.1", port)), port);
}

TEST(Process, IsFoundByItsCommandLineAndStoppedEvenIfPaused) {
  const Argv argv = {FindProgram("sleep")->string(), "1000." + std::to_string(getpid())};
  auto process = Process::Start(argv, {});
  ASSERT_TRUE(process.ok());
  while (FindProcesses({argv}).empty() && process->Running()) std::this_thread::yield();
  EXPECT_THAT(FindProcesses({argv}), ElementsAre(process->pid()));

  process->Signal(SIGSTOP);
  EXPECT_TRUE(StopProcesses({process->pid()}).ok());
  EXPECT_FALSE(process->Running());
  EXPECT_THAT(FindProcesses({argv}), IsEmpty());
}

TEST(Process, SaysWhichProgramIsMissing) {
  EXPECT_THAT(Process::Start({"/no/such/program"}, {}).status().message(), HasSubstr("/no/such/program"));
}

}  // namespace
}  // namespace rangewell::launch
