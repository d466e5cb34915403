// A tenant with a valid token for a namespace of its own, who speaks the protocol by hand: it sends messages
// in any order, to any server, and stops sending or reading wherever it likes. The pool must have tokens.
//
// It checks that it is never shown the honest tenant's objects. The simulation's usual checks do the rest.
#pragma once

#include <array>

#include "base/lifetime.h"
#include "random/hostile_messages.h"

namespace rangewell::sim {

class HostileTenant {
 public:
  HostileTenant(Simulation& simulation, Choose choose);

  // Does one thing, which may go on as time passes.
  void Act();

  // Hangs up, and then removes all that it made. Whatever is left in the pool after this has leaked.
  void Leave();

  // The keys that the pool has for it.
  std::set<std::string> Keys();
  int denials() const { return denials_; }

 private:
  struct Connection {
    std::unique_ptr<io::Stream> stream;
    std::string unsent;
    bool awaits_denial = false;  // Its first request was a read of an honest object.
  };

  Connection& Dial(const std::string& address);
  Connection& AnyConnection();
  Program& AnyOf(std::deque<Program>& servers) { return servers[choose_(servers.size() - 1)]; }
  void Send(Connection& connection, const wire::Message& message, size_t zeros_after = 0);
  void Flush(Connection& connection);
  void Receive(Connection& connection);
  void TellMetas(const wire::Message& message);
  void Put();
  void ReadHonestObject();

  Simulation& simulation_;
  const Choose choose_;
  HostileMessages messages_;
  const access::CredentialsPtr credentials_;
  Program& self_;
  std::array<std::unique_ptr<Connection>, 16> connections_;  // A new one closes the oldest.
  size_t dialed_ = 0;
  int denials_ = 0;
  Lifetime lifetime_;
};

}  // namespace rangewell::sim
