// Adds up the nodes' figures for each namespace and each tier.
#pragma once

#include "access/grant.h"
#include "meta/roster.h"

namespace rangewell::meta {

class Figures {
 public:
  // It leaves out the namespaces that `grant` does not name.
  explicit Figures(access::Grant grant) : grant_(std::move(grant)) {}

  const access::Grant& grant() const { return grant_; }
  void Add(const NodeInfo& node);
  void MoveTo(wire::Description& description, const wire::PoolMap& map);

 private:
  access::Grant grant_;
  std::map<std::string, wire::NamespaceFigures> sums_;
  std::vector<wire::TierFigures> memories_, disks_;
};

// About how many times as many objects the nodes could hold, or 1 if they are full.
double RoomOverUse(const Roster::Nodes& nodes);

}  // namespace rangewell::meta
