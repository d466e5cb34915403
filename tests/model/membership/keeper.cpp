// The one server that writes a log of views. It goes by what all servers say in their renewals.
#include "world.hpp"

bool World::IsKeeper(const Server& server) const {
  const auto first = std::ranges::find_if(server.map.run, [](int run) { return run; });
  const Server::Group& group = server.groups[GroupOf(server)];
  return Confirmed(server) && MayAct(server) && group.latest &&
         group.latest == server.map.logs[GroupOf(server)] && !group.writing &&
         (form == kViewByServer || *first == server.id);
}

// All that has happened in a tick goes in one entry.
void World::KeepViews(Server& server) {
  Server::Group& group = server.groups[GroupOf(server)];
  if (!IsKeeper(server) || now == group.written_at) return;
  ViewLog log = *group.latest;
  ++log.number;
  const bool retired = Retire(server, log);
  const bool released = Release(server, log);
  const bool proposed = Propose(server, log);
  for (int slot = 0; slot < slots; ++slot)
    if (server.map.run[slot] && server.map.renewals[slot].wants_floor)
      ForEach(On(kFloorForReturned) ? log.roster() : log.absent,
              [&](int id) { log.floor = std::max(log.floor, log.absent_since[id]); });
  if (retired || released || proposed || log.floor != group.latest->floor) WriteViews(server, std::move(log));
}

bool World::Propose(Server& server, ViewLog& log) {
  const ViewLog& read = *server.groups[GroupOf(server)].latest;
  View view{log.number};
  for (int slot = 0; slot < slots; ++slot) {
    if (!server.map.run[slot]) continue;
    view.servers |= Bit(server.map.run[slot]), view.members |= server.map.renewals[slot].heard;
  }
  view.members &=
      ~(read.members() & ~log.members());  // One stay ends in an earlier entry than the next begins.
  for (int shard = 0; shard < shards && form == kViewByServer; ++shard)
    if (server.map.owner[shard] == server.slot) view.epochs[shard] = server.map.epoch[shard];
  const View& last = log.latest();
  if (view.members == last.voters && view.members == last.members && view.servers == last.servers &&
      view.epochs == last.epochs)
    return false;
  ForEach(view.members & ~log.members(), [&](int id) { log.stay[id] = log.number; });
  const Set strangers = view.members & ~log.roster();
  ForEach(strangers, [&](int id) { log.on_roster_since[id] = log.number, log.absent_since[id] = 0; });
  log.as_nameless = (log.as_nameless & ~strangers) | (log.roster() & Bit(kNameless) ? strangers : 0);
  log.forgotten &= ~view.members;
  view.voters = view.members, log.absent &= ~view.members;
  log.views.push_back(std::move(view));
  return true;
}

static void MakeAbsent(ViewLog& log, Set nodes) {
  log.absent |= nodes;
  ForEach(nodes, [&](int id) { log.absent_since[id] = log.number; });
}

// A node that has given up its stay takes no lease of it, so there is nothing to wait for.
bool World::Release(Server& server, ViewLog& log) {
  Set resigned = 0;
  for (int slot = 0; slot < slots; ++slot) {
    if (!server.map.run[slot] || (form == kViewByServer && slot != server.slot)) continue;
    for (const auto& [id, stay] : server.map.renewals[slot].given_up)
      if (stay == log.stay[id]) resigned |= Bit(id) & log.members();
  }
  for (View& view : log.views) view.members &= ~resigned;
  MakeAbsent(log, resigned);
  return resigned;
}

bool World::Retire(Server& server, ViewLog& log) {
  const Set members = log.members();
  const size_t count = log.views.size();
  Set later = log.latest().members;
  for (int i = int(count) - 2; i >= 0; --i) {
    const View& view = log.views[i];
    if (HasRunOut(server, view, log.views[i + 1].number, view.members & ~later))
      log.views.erase(log.views.begin() + i);
    else
      later |= view.members;
  }
  MakeAbsent(log, members & ~log.members());
  return log.views.size() < count;
}

// Whether no lease of a leaving member rests on that view, nor ever will.
bool World::HasRunOut(Server& server, const View& view, int next, Set leaving) {
  const int index = GroupOf(server);
  auto& closing = server.groups[index].closings.try_emplace(view.number, now).first->second;
  if (view.members == Bit(kNameless)) return now >= closing.superseded + kLease || !On(kNamelessView);
  if (!view.members) return true;

  // Usually each of its servers says so.
  Set unheard = view.servers;
  bool all_done = true;
  for (int slot = 0; slot < slots; ++slot) {
    const int run = server.map.run[slot];
    if (!run || !(view.servers & Bit(run))) continue;
    const Renewal& renewal = server.map.renewals[slot];
    const bool done =
        renewal.has[index] >= next && (!(renewal.leased[index] & leaving) || !On(kAwaitServersLeases));
    all_done &= done || !(On(kAwaitEveryServer) || run == server.id);
    if (renewal.has[index] >= next) closing.read_next |= Bit(run), closing.quiet_since.try_emplace(run, now);
    unheard &= ~Bit(run);
  }
  // The others have been expelled, so they grant no more. Each one's leases are waited out once.
  ForEach(unheard, [&](int run) {
    const auto [quiet, is_news] = closing.quiet_since.try_emplace(run, now);
    if (is_news) closing.closed = kNever;
    all_done &= now >= quiet->second + kLease * On(kAwaitExpelledLeases);
  });
  // One that never read the next view may be polling this one beyond a partition.
  unheard &= ~closing.read_next;
  if (!unheard && On(kCloseByServers)) return all_done;
  Set moved = 0, replaced = 0;
  for (int seat = 0; seat < seats; ++seat) {
    const Message& last = server.peers[seat].last;
    if (last.run && last.marks[index] && last.marks[index]->number >= next) moved |= Bit(last.run);
  }
  ForEach(unheard, [&](int run) { replaced |= server.map.last_run[slot_of[run]] > run ? Bit(run) : 0; });
  if (std::popcount(moved & view.voters) >= ToClose(view) - !On(kCloseQuorum) || !On(kCloseView) ||
      (replaced == unheard && On(kCloseByServers)) || now >= closing.superseded + outage_limit)
    closing.closed = std::min(closing.closed, now);
  return all_done && now >= closing.closed + kRenewal * On(kWaitOutRenewal);
}

// By an operator's order, which any server carries out. The floor rises at once only if that harms nobody.
void World::Forget(Server& server, int id) {
  const Server::Group& group = server.groups[0];
  if (form != kOneView || !Confirmed(server) || !MayAct(server) || !group.latest || group.writing) return;
  ViewLog log = *group.latest;
  if (!(log.absent & Bit(id))) return;
  SAY("an operator forgets node %d", id), ++tallies["forgets"];
  ++log.number, log.forgotten |= Bit(id), ghost_forgotten |= id == kNameless ? ~log.roster() : Bit(id);
  if (!(log.absent & ~log.forgotten) && On(kForgetRaisesFloor)) log.floor = std::max(log.floor, log.absent_since[id]);
  WriteViews(server, std::move(log));
}

void World::WriteViews(Server& server, ViewLog log) {
  const int index = GroupOf(server);
  Server::Group& group = server.groups[index];
  ForEach(log.forgotten, [&](int id) {
    if (log.absent_since[id] <= log.floor || !On(kForgetRaisesFloor)) log.absent &= ~Bit(id);
  });
  log.forgotten &= log.absent;
  log.before = group.latest, log.serial = NewSerial(group.latest->serial);
  group.writing = true, group.written_at = now;
  const auto apply = [=, this, next = std::make_shared<const ViewLog>(std::move(log)), slot = server.slot,
                      id = server.id](Ledger& at) {
    if (at.run[slot] != id || (at.logs[index] != next->before && On(kGuardedViews))) return false;
    for (const auto& [shard, epoch] : next->latest().epochs)
      if (at.epoch[shard] != epoch && On(kViewsFollowMap)) return false;
    SAY("server %d logs entry %d of group %d: view %d has nodes 0x%lx and servers 0x%lx, 0x%lx are leaving, "
        "0x%lx absent, floor %d",
        id, next->number, index, next->latest().number, next->latest().members, next->latest().servers,
        next->members() & ~next->latest().members, next->absent, next->floor);
    if (keeps_backups) backups.push_back(at);
    at.logs[index] = next, ++costs.view_writes, Strike();
    return true;
  };
  Submit(server, apply, [index](Server& self, bool) { self.groups[index].writing = false; });
}
