// Which replicas are spares, and how far the question to each one's keeper has got.
//
// A spare is a replica that may be shed before all others, because another node, its keeper, keeps its own.
// It is *offered* when the policy chooses it, then *asked* about, and shed when the keeper says yes. One
// whose keeper says no, or nothing, is *in doubt*, and counts as a last copy. A pinned one stays a
// spare, though the policy does not have it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "storage/eviction/policy.h"

namespace rangewell::storage {

// Its user has a lock around it. Keepers are named by their addresses.
class Spares {
 public:
  // `on_offer` says that a keeper has a question to be asked, and had none before.
  Spares(EvictionPolicy& policy, std::function<void(const std::string& keeper)> on_offer)
      : policy_(policy), on_offer_(std::move(on_offer)) {}

  // These two void any answer that is on its way.
  void Make(Replica& replica, const std::string& keeper);
  void Keep(Replica& replica);
  const std::string& AddressOfKeeper(const Replica& spare) const {
    return keepers_[spare.keeper - 1].address;
  }

  // False if it counts as a last copy. Otherwise it is `leaving`, and its memory counts as room.
  bool Offer(Replica& replica, const Arrival& room_for);
  // It has been read, so the answer to its offer is no longer wanted.
  void NoteRead(const Replica& replica);
  bool IsOfferedForRepair(const Replica& spare) const;  // For one that is on offer.

  // Moves some of a keeper's offers on to those that have been asked about.
  std::vector<const Replica*> Ask(const std::string& keeper, size_t most);
  struct Asked {
    Replica& spare;
    std::optional<Arrival> room_for;  // Unless it has been read since.
  };
  // The caller then erases it, or calls Doubt or EndOffer.
  std::optional<Asked> NextAsked(const std::string& keeper);
  void Doubt(Replica& spare);
  void EndOffer(Replica& spare);

  // While a keeper is silent, a spare of its is doubted as soon as it is offered.
  void NoteSilence(const std::string& keeper);
  bool StillDoubts(const std::string& keeper);             // If not, its silence is forgotten.
  bool EndDoubts(const std::string& keeper, size_t most);  // Says whether it has ended them all.

  void VisitLeaving(absl::FunctionRef<void(const Replica&)> visit) const;  // In no particular order.

  size_t count() const { return count_; }
  uint64_t bytes() const { return bytes_; }
  size_t leaving_pages() const { return leaving_pages_; }
  size_t leaving_overhead() const { return leaving_overhead_; }

 private:
  struct Question
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Replica* spare = nullptr;
    std::optional<Arrival> room_for;
  };
  using Questions = boost::intrusive::list<Question, boost::intrusive::constant_time_size<false>>;
  struct Keeper {
    explicit Keeper(std::string at) : address(std::move(at)) {}

    std::string address;
    bool silent = false;
    Questions unasked, asked, doubted;
  };

  Keeper& Named(const std::string& address) { return keepers_[numbers_.at(address) - 1]; }
  Keeper& KeeperOf(const Replica& spare) { return keepers_[spare.keeper - 1]; }
  void SetKeeper(Replica& replica, uint32_t keeper);
  void SetLeaving(Replica& spare, bool leaving);
  Question& MoveTo(Questions& list, Replica& spare);

  EvictionPolicy& policy_;
  const std::function<void(const std::string&)> on_offer_;
  std::deque<Keeper> keepers_;               // Every one that a spare has named,
  std::map<std::string, uint32_t> numbers_;  // numbered from 1.
  // For the spares that are `offered`. The policy takes only the others for spares.
  absl::node_hash_map<const Replica*, Question> questions_;
  size_t count_ = 0;
  uint64_t bytes_ = 0;
  size_t leaving_pages_ = 0;
  size_t leaving_overhead_ = 0;
};

}  // namespace rangewell::storage
