// Finds out whether each node answers at the address that it advertises.
//
// A node dials the meta servers and fetches its copies, so nothing else would show that nobody can read them.
#pragma once

#include <map>

#include "access/credentials.h"
#include "meta/roster.h"

namespace rangewell::meta {

class AddressChecks {
 public:
  // `on_change` is called when a node has gone out of reach, has come back, or has taken another's address.
  AddressChecks(io::Loop& loop, access::CredentialsPtr credentials, Roster& roster,
                std::function<void(NodeId)> on_change)
      : loop_(loop),
        credentials_(std::move(credentials)),
        roster_(roster),
        on_change_(std::move(on_change)) {}

  // To be called with each of the node's heartbeats. It asks again now and then, since a certificate or a
  // firewall may change.
  void Check(NodeInfo& node);

  // Asks one node of each failure domain now, of those that would stay without `leaver`. `done` is told
  // whether `needed` of them have answered.
  void CheckOthers(const std::string& leaver, size_t needed, std::function<void(bool)> done);

 private:
  struct Question {
    std::unique_ptr<wire::Channel> channel;
    std::unique_ptr<wire::Channel> fresh;  // See Check.
    std::vector<std::function<void(bool answered)>> waiting;
  };

  Question& Ask(NodeInfo& node);
  // `done` must destroy the result.
  std::unique_ptr<wire::Channel> Identify(const NodeInfo& node,
                                          const std::function<void(bool answered)>& done);
  void Conclude(NodeInfo& node, bool answered);

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  Roster& roster_;
  std::function<void(NodeId)> on_change_;
  std::map<NodeId, Question> under_way_;
};

}  // namespace rangewell::meta
