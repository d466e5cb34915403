// What the ledger, the servers and the nodes hold, and what they send. Time is in ticks of about a second.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "rules.hpp"

// No wait has a margin, so that none hides a mistake.
constexpr int kConfirm = 3, kExpel = 4, kSilence = 4, kGatherFor = 4, kLease = 10, kRenewal = 6;
constexpr int kRest = 4, kOverdue = 2;
constexpr int kRoundsInTick = 3;  // Of a server's renewals.
constexpr int kIds = 64, kLongAgo = -1000, kNever = 1 << 28;
constexpr int kNameless = 0;  // Stands for the nodes of earlier generations.

// Of nodes' runs, of servers' runs, of shards or of objects.
using Set = uint64_t;
constexpr Set Bit(int id) { return Set{1} << id; }
inline void ForEach(Set set, auto act) {
  for (; set; set &= set - 1) act(std::countr_zero(set));
}

// There is one log of views for each *group* of shards.
enum Form {
  kOneView,      // All shards are one group.
  kViewByServer  // A server's shards are a group, which has the number of that server's slot.
};

struct View {
  int number = 0;   // Of the entry that made it.
  Set members = 0;  // Those that it may give a lease.
  Set voters = 0;   // Its members at first. One that resigns still counts in the quorums.
  Set servers = 0;  // Those that may grant or poll under it.
  // Only by server: its shards, each with its epoch.
  std::map<int, int> epochs;
};

// The state after one entry. The ledger has deltas, and this is what a reader makes of them.
struct ViewLog {
  int number = 0, serial = 0;
  std::shared_ptr<const ViewLog> before;
  std::vector<View> views;  // Those that are not retired, oldest first.
  Set absent = 0;
  Set forgotten = 0;    // They leave the roster when the floor passes them.
  Set as_nameless = 0;  // They came onto the roster while the nameless were on it.
  std::array<int, kIds> stay{};  // The entry since which each member has been in some view.
  std::array<int, kIds> absent_since{}, on_roster_since{};  // Also entries' numbers.
  int floor = 0;  // No change has passed by a node that became absent after it.

  // Changes have left tombstones for that node since this entry, given its last stay.
  int CoveredSince(int id, int last_stay) const {
    return (as_nameless & Bit(id)) && (!last_stay || !On(kNamelessOnlyIfNew)) ? 0 : on_roster_since[id];
  }

  const View& latest() const {
    static const View kNone;
    return views.empty() ? kNone : views.back();
  }
  Set members() const {
    Set all = 0;
    for (const View& view : views) all |= view.members;
    return all;
  }
  Set roster() const { return members() | absent; }
};
using LogPtr = std::shared_ptr<const ViewLog>;

// A shard's own log. It has no view.
struct Head {
  int serial = 0;
  std::vector<std::pair<int, int>> tombstones;  // An object and a stamp.
  int base = 0;
  int passed =
      0;  // The base is above every node that has been absent since this entry of the views, or longer.
  // Only by server.
  int group = -1;
  std::vector<std::pair<int, View>> inherited;  // With the group that each came from.
  Set absent = 0;
};

struct Renewal {
  int count = 0;
  Set heard = 0, overdue = 0;
  std::map<int, int> given_up;  // Stays, by their nodes.
  bool wants_floor = false, acts = false;
  // For each group: the entry that it has read, and the nodes outside that view whose leases may still run.
  std::vector<int> has;
  std::vector<Set> leased;
};

struct Ledger {
  int generation = 0;
  bool halted = false;        // Or lost.
  std::vector<int> run;       // The member in each slot, or 0.
  std::vector<int> last_run;  // The latest to have joined there.
  std::vector<Renewal> renewals;
  std::vector<int> owner, epoch;  // For each shard. The owner is a slot, or -1.
  std::vector<Head> heads;
  std::vector<LogPtr> logs;
};

// What a heartbeat, or its answer, says about one shard.
struct Item {
  enum Kind { kAttach, kSync, kWitness, kInventory, kWitnessed, kPut, kDrop, kDropped } kind;
  int shard = 0, epoch = 0, term = 0;
  Set objects = 0;
  int serial = 0, base = 0, stay = 0;
};

struct Grant {
  int group = 0, stay = 0, until = 0, under = 0, on_roster_since = 0;
  std::map<int, int> epochs;  // Only by server.
};

struct Message {
  enum Kind { kHeartbeat, kPulse, kOrder, kPoll, kVote, kRenew, kKinds } kind;
  int run = 0, generation = 0, clock = 0, poll = 0, stay = 0;
  bool asks_poll = false, wants_answer = false, rest = false;
  Set unsynced = 0;
  std::vector<LogPtr> marks;  // Each stands for a position, a floor, and the size and the sum of a view.
  std::vector<int> given_up;  // For each group.
  std::vector<int> epochs;    // Only by server: those under which it has its leases.
  std::vector<Grant> grants;
  std::vector<Item> items;
};

struct Node {
  int id = 0, generation = 0, down_until = 0, paused_until = 0;
  Set objects = 0;
  // With one view these three are alike in all shards, and the product needs each only once.
  struct Lease {
    int until = 0, stay = 0, granted_at = 0;
    int group = 0, epoch = 0;  // Only by server.
  };
  struct Shard {
    Lease lease;
    bool current = false;  // It has been synced in this stay.
    int epoch = 0, term = 0, owner = -1, synced = 0, mark = 0;
  };
  std::vector<Shard> shards;
  std::vector<LogPtr> marks;
  std::vector<int> given_up;
  std::vector<int> answered_at;  // By each server.
  Set rests = 0;                 // The slots whose servers have let it.
  int leased_under = 0;          // An entry of the views.
};

struct Tenure {
  int epoch = 0, term = 0, began = 0;
  int inherited = kNever;  // In a stay that began after this entry, no earlier owner has synced a node.
  bool open = false, begun = false;
  Head head, draft;
  enum { kQuiet, kWriting, kWitnessing } logging = kQuiet;
  Set witnessed = 0;
  int asked_at = kLongAgo, dropped_at = kLongAgo;
  struct Attachment {
    enum { kDetached, kAsked, kReported, kSynced } state = kDetached;
    int at = 0, stay = 0;
    Set may_hold = 0;
  };
  std::map<int, Attachment> nodes;
  Set known = 0, removing = 0, logged = 0;
  std::array<int, kIds> synced_at{};
  std::map<std::pair<int, int>, int> closed_at;  // Of inherited views.
};

// Something that a node has seen of the ledger, and this server has not.
struct Doubt {
  int group = -1, shard = -1, serial = 0, epoch = 0;
};

struct Server {
  int id = 0, slot = 0, generation = 0, down_until = 0, paused_until = 0;
  int last_ran = kLongAgo, listening_since = 0, confirmed_until = 0;
  int vouched_at = kLongAgo;  // Another server that may act was then seen to renew.
  bool withdrew = false;      // It has asked the ledger to take it out of the map.
  bool gathered = false, only_dozed = false;
  int current_at = kLongAgo;  // Its views were the latest then.
  bool halted = false, renewing = false, amending = false;
  int wants_floor_at = kLongAgo;
  Ledger map;                                // As last read.
  std::vector<std::pair<int, int>> watched;  // Each slot's count of renewals, and since when.
  std::vector<Doubt> doubts;
  std::map<std::pair<int, int>, int>
      epoch_seen_at;  // Only by server. When the map last gave a shard that epoch.

  struct Peer {
    int heard = kLongAgo;
    int presumed_until = kLongAgo;  // It counts as heard until then, which is never while the stream rests.
    Message last;  // Heartbeat.
  };
  std::vector<Peer> peers;

  struct Group {
    LogPtr latest, settled, counted;  // Read here; read by every server; and also witnessed by nodes.
    std::array<int, kIds> leased_until{};
    int written_at = kLongAgo;
    bool writing = false;
    struct Closing {
      int superseded = 0, closed = kNever;
      Set read_next = 0;
      std::map<int, int> quiet_since;  // By each server's run: it has granted nothing under the view since.
    };
    std::map<int, Closing> closings;
  };
  std::vector<Group> groups;

  struct {
    int number = 0, current_at = 0;
    std::vector<LogPtr> logs;
    std::vector<int> clocks;
    std::map<int, Message> votes;
    std::map<int, Set> renewed;  // Shards, by group.
  } poll;

  std::map<int, Tenure> tenures;
};
