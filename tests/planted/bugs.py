"""What plant.py plants. Each bug replaces `right`, which must be in its file exactly once, with `wrong`."""

from typing import NamedTuple


class Bug(NamedTuple):
    name: str
    file: str
    right: str
    wrong: str


DOUBLE_SHED = Bug(
    "a double shed: the keeper sheds its replica as it says yes",
    "src/node/store_shedding.cc",
    "return replica->keeper == nullptr && !next_victim;",
    """if (!next_victim) Lose(replicas_.find(spare.version), ReplicaEvent::kShed);
    return !next_victim;""",
)
LOST_OBJECT = Bug(
    "a lost object: once a spare is shed, the owner has the last copy dropped",
    "src/meta/node_reports.cc",
    "copy->failed |= !loss.relay() && !loss.evicted();",
    """if (loss.evicted() && entry->phase == Entry::kLive) return retirements_.Retire(*entry);""",
)
NEEDLESS_REPAIR = Bug(
    "a needless repair: a new owner takes every missing replica for a failure",
    "src/meta/replica_sets.cc",
    "if (first || reported.size() < entry.replica_set.size()) entry.replica_set = reported;",
    "if (first) entry.replica_set.assign(entry.replicas, 0);",
)

# The benchmarks' checker must catch these too, on real processes.
FOR_THE_CHECKER = [DOUBLE_SHED, LOST_OBJECT, NEEDLESS_REPAIR]

BUGS = [
    Bug(
        "an early acknowledgement, before the replicas are published",
        "src/meta/puts.cc",
        "entry.phase = Entry::kPublishing;",
        "entry.phase = Entry::kPublishing; put->respond(wire::VerdictMessage(wire::OK));",
    ),
    Bug(
        "an early acknowledgement, although a replica was not published",
        "src/meta/puts.cc",
        "tally->all_published &= published;",
        "(void)published;",
    ),
    Bug(
        "a missing pin: a dropped replica's pages are reused while they are being sent",
        "src/node/store.cc",
        "Pin object = std::move(replica.object);",
        # The object is leaked, so that its pages are not freed a second time.
        """Pin object = std::move(replica.object);
        if (replica.holding.stage == Stage::kPublished) {
          std::vector<PageNumber> pages;
          object->ForEachBuffer(0, object->size(), [&](Buffer page) {
            pages.push_back((page.data() - arena_->Address(0)) >> arena_->page_shift());
          });
          arena_->Free(pages);
          new Pin(object);
        }""",
    ),
    Bug(
        "a skipped check: the reader trusts parts that it reads only in part",
        "src/transfer/fetch.cc",
        "if (!checker_.Check(span, data, residue))",
        "if (!checker_.Check(span, data, residue) && !span.needs_residue)",
    ),
    Bug(
        "a skipped check: the node trusts what a writer sends",
        "src/node/incoming_write.cc",
        "if (checksums_[part] != manifest.checksum(part)) return false;",
        "",
    ),
    Bug(
        "a relay's residue taken from the bytes that it holds",
        "src/node/excerpt.cc",
        "return state_ ^ residue_;",
        """const size_t part = excerpt_.parts().Containing(part_end_ - 1);
        PartReader all(excerpt_, part);
        all.PassUnsent(part_end_);
        return state_ ^ all.state_ ^ ~excerpt_.manifest_->checksum(part) ^
               crc::Skip(crc::kStart, part_end_ - excerpt_.parts().Begin(part));""",
    ),
    Bug(
        "a residue taken from the sent bytes",
        "src/node/stored_object.cc",
        """state_ = object_.Fold(state_, std::max(position_, parts.Begin(span.part)), span.offset);
        state_ = crc::Skip(state_, span.length);
        position_ = span.offset + span.length;
        if (!span.ends_part) return 0;
        return object_.Fold(std::exchange(state_, 0), position_, parts.End(span.part));""",
        """if (position_ <= parts.Begin(span.part)) {
          position_ = parts.Begin(span.part);
          state_ = crc::kStart;
        }
        state_ = crc::Skip(state_, span.offset - position_);
        position_ = span.offset + span.length;
        object_.ForEachBuffer(span.offset, position_, [&](Buffer b) { state_ = crc::Extend(state_, b); });
        if (!span.ends_part) return 0;
        return ~object_.manifest()->checksum(span.part) ^
               crc::Skip(state_, parts.End(span.part) - position_);""",
    ),
    Bug(
        "a remove that doesn't wait for a silent holder",
        "src/meta/retirements.cc",
        "safe_from = std::max(safe_from, copy.named_until);",
        "",
    ),
    Bug(
        "a remove that doesn't wait for an earlier owner's leases",
        "src/meta/retirements.cc",
        "Time safe_from = catalog_.UnknownCopiesNamedUntil(entry);",
        "Time safe_from = kLongAgo;",
    ),
    Bug(
        "a new owner that expects only the nodes in its own registry",
        "src/meta/registry_reader.cc",
        "nodes.insert(registry.nodes().begin(), registry.nodes().end());",
        """if (cell.key == keys::Registry(membership_.id()))
        nodes.insert(registry.nodes().begin(), registry.nodes().end());""",
    ),
    Bug(
        "a new owner that waits only for the copies that it has named itself",
        "src/meta/catalog.cc",
        "copy.named_until = std::max(copy.named_until, InheritedLeasesEnd(entry));",
        "",
    ),
    Bug(
        "a new owner that overlooks a copy reported during its retirement",
        "src/meta/node_reports.cc",
        "entry != nullptr && entry->inherited && entry->CopyOn(node) == nullptr",
        "false",
    ),
    Bug(
        "a repair for an earlier owner that goes on after the node's inventory",
        "src/node/owner_links.cc",
        "return is_detached(StableHash(job.key));",
        "return is_detached(StableHash(job.key)) && !LinkFor(job.key)->channel;",
    ),
    Bug(
        "a node that is attached before it is in the registry",
        "src/meta/shard_set.cc",
        "if (!node.up() || !registry_->Registered(node.id)) continue;",
        "if (!node.up()) continue;",
    ),
    Bug(
        "a node that leaves the registry while a lease names it",
        "src/meta/shard.cc",
        "if (copy.named() || now < copy.named_until) nodes.erase(copy.node);",
        "if (copy.named()) nodes.erase(copy.node); (void)now;",
    ),
    Bug(
        "a node that leaves the registry while a lease on a shard that was handed over names it",
        "src/meta/shard_set.cc",
        "if (now < roster_[node].named_until) continue;",
        "",
    ),
    Bug(
        "a registry that is deleted as soon as its server has gone",
        "src/meta/registry_reader.cc",
        "timer.Set(loop_.Now() + kLeaseWait,",
        "timer.Set(loop_.Now(),",
    ),
    Bug(
        "a remove that doesn't wait for relays",
        "src/meta/catalog.cc",
        "if ((copy.named() && entry.phase",
        "if ((copy.state == Copy::kHeld && entry.phase",
    ),
    Bug(
        "an unguarded ledger write",
        "src/meta/record_log.cc",
        "ledger_.Apply(std::move(group),",
        "group.guards.clear(); ledger_.Apply(std::move(group),",
    ),
    Bug(
        "a standby that grants a full lease",
        "src/meta/standby.cc",
        "placement.set_lease_us(wire::ToMicros(lease));",
        "placement.set_lease_us(wire::ToMicros(kLease));",
    ),
    Bug(
        "a missed deadline: the timer is not set again for a call with an earlier one",
        "src/client/call_table.cc",
        "if (call->deadline() >= wake_at_) return;",
        "if (wake_at_ < kNever) return;",
    ),
    Bug(
        "a read that goes on receiving after its call has ended",
        "src/transfer/fetch.cc",
        "if (!use) return;",
        "",
    ),
    Bug(
        "an owner that says 'miss' while it is not confirmed",
        "src/meta/shard.cc",
        """if (!services_.membership.confirmed())
        return Refuse(placement, wire::RETRY, "its owner is not confirmed");""",
        "",
    ),
    Bug(
        "an owner that allows nothing for clock drift",
        "src/base/limits.h",
        "kLeaseWait = 11s;",
        "kLeaseWait = 10s;",
    ),
    Bug(
        "a new pool that doesn't wait for the old one's leases",
        "src/meta/membership.cc",
        "loop_.Now() - pool_first_seen_ >= kTakeoverWait + kLeaseWait",
        "true",
    ),
    Bug(
        "a publication that is counted when its stream closes",
        "src/meta/puts.cc",
        "complete = published && StreamsOf(*put) == streams &&",
        "complete = (published || StreamsOf(*put) != streams) &&",
    ),
    Bug(
        "a read whose later requests are refused once its node has evicted something else",
        "src/node/session.cc",
        "if (!replica && !relay) return RefuseRead(wire::MISS);",
        """if (!replica && !relay) return RefuseRead(wire::MISS);
        if (recent_reads.Contains(read.read_id()) && !read.copy() && worker_.store().stats().evictions > 0)
          return RefuseRead(wire::MISS);""",
    ),
    Bug(
        "a put that says 'exists' although its own attempt may have been stored",
        "src/client/put_operation.cc",
        "if (!doubt_ || wire::VersionOf(verdict.version()) != doubt_->version) {",
        "if (!doubt_ || wire::VersionOf(verdict.version()) != doubt_->version) { return Conclude(false);",
    ),
    Bug(
        "a hostile tenant's bug: an answer about an old entry is given to a new one of the same version",
        "src/meta/catalog.cc",
        "entry != nullptr && entry->serial == serial ? entry : nullptr",
        "serial != 0 ? entry : nullptr",
    ),
    Bug(
        "a hostile tenant's bug: a replica backs any key",
        "src/node/store.cc",
        "replica.holding.key != key || replica.holding.digest != digest",
        "key.empty() && digest.empty()",
    ),
    Bug(
        "a hostile tenant's bug: a write gets all the memory that it announces",
        "src/node/incoming_write.cc",
        "store_.advance()",
        "object_->size()",
    ),
    Bug(
        "a hostile tenant's bug: namespaces are not checked",
        "src/wire/requests.cc",
        "|| !rule.in_scope(grant, request.message)",
        "",
    ),
    Bug(
        "a repair that is forgotten when its stream closes",
        "src/meta/upkeep.cc",
        "if (verdict == nullptr) return;",
        "",
    ),
    Bug(
        "an absent holder: a new owner deletes the record of an object that an unknown node may bring back",
        "src/meta/upkeep.cc",
        "if (entry.inherited) due = std::max(due, catalog_.taken_over() + kKeepLostRecordFor);",
        "",
    ),
    Bug(
        "an absent holder: an owner counts its own deafness as the nodes' silence",
        "src/meta/roster.cc",
        "std::min(connected_since(), loop_.Now()) + kLease);",
        "kLongAgo);",
    ),
    Bug(
        "an absent holder: an owner takes no notice of the nodes that other servers hear",
        "src/meta/roster.cc",
        "heard_elsewhere_[nodes.incarnations(i)] = {now, nodes.joined_at(i)};",
        "continue;",
    ),
    Bug(
        "an absent holder: a put retires the lost version before it has stored anything",
        "src/meta/puts.cc",
        "if (entry != nullptr && services_.loop.Now() < retirements_.EndLeases(*entry))",
        "if (entry != nullptr && (retirements_.Retire(*entry, [] {}), true))",
    ),
    Bug(
        "an absent holder: a lost version is dropped before its successor's record has landed",
        "src/meta/node_reports.cc",
        "successor == nullptr || successor->phase != Entry::kCommitting",
        "successor == nullptr || true",
    ),
    Bug(
        "an absent holder: a put replaces a lost version while leases name it",
        "src/meta/puts.cc",
        "services_.loop.Now() < retirements_.EndLeases(*entry)",
        "false",
    ),
    Bug(
        "an early acknowledgement, although the replicas were never there at one time",
        "src/meta/puts.cc",
        "put->holders.size() == 1 ? 1 : 2",
        "true",
    ),
    Bug(
        "a twin: any process under a node's address is taken for its restart",
        "src/meta/roster.cc",
        "same(nodes_[id]) ? &nodes_[id] : node",
        "same(nodes_[id]) || true ? &nodes_[id] : node",
    ),
    Bug(
        "a twin: the registries know a node by its address alone",
        "src/meta/roster.cc",
        "StableHash(address) ^ pulse.seat()",
        "StableHash(address)",
    ),
    DOUBLE_SHED,
    LOST_OBJECT,
    NEEDLESS_REPAIR,
    Bug(
        "a repair that evicts any replica in place of a spare",
        "src/node/store_repairs.cc",
        "if (!OfferOldSpare({repaired, Arrival::kRepair})) return false;",
        """if (!FindPublished(replicas_.begin()->first)) return false;
        Lose(replicas_.begin(), ReplicaEvent::kEvicted, {repaired, Arrival::kRepair});
        return false;""",
    ),
    Bug(
        "a repair that sheds, and a drain that drops, without an answer from the other holders",
        "src/node/roll_call.cc",
        "(present && loop_.Now() < began_ + kAnswersGoodFor)",
        "(true)",
    ),
    Bug(
        "a drain that an old order can cancel",
        "src/node/owner_links.cc",
        "drain.follows() != 0 && drain.follows() != drain_order_",
        "false",
    ),
    Bug(
        "a drain that ends on an old report",
        "src/client/drain_operation.cc",
        "node->drain_order == order_",
        "(node->drain_order == order_ || node->draining != cancel_)",
    ),
    Bug(
        "a missing repair: a record names a holder's next run",
        "src/meta/puts.cc",
        "!commit.incarnations().empty() &&",
        "false &&",
    ),
    Bug(
        "a missing repair: a new owner rebuilds nothing that was lost before it took over",
        "src/meta/upkeep.cc",
        "return std::ranges::any_of(holders, readable) ?",
        "return std::ranges::any_of(holders, readable) && !entry.unknown_holders ?",
    ),
    Bug(
        "a missing repair: a node that has restarted is taken to have evicted its replicas",
        "src/node/owner_links.cc",
        "incarnation_(loop.Random()),",
        "incarnation_(StableHash(config_.advertise)),",
    ),
    Bug(
        "a missing repair: a node forgets what it lost to damage",
        "src/node/store.cc",
        "failures.push_back(replica.holding);",
        "",
    ),
    Bug(
        "a needless repair: an owner that was cut off takes the nodes' silence for their failure",
        "src/meta/upkeep.cc",
        "return std::min(in_touch_since, services_.loop.Now()) + Roster::kReconnectTime;",
        "return std::min(in_touch_since, kLongAgo);",
    ),
    Bug(
        "a spare that stays one when its keeper is gone",
        "src/meta/spares.cc",
        "OrderToKeep(entry, copy, /*then_spare_the_rest=*/false);",
        "continue;",
    ),
    Bug(
        "a spare made without asking the keeper",
        "src/meta/spares.cc",
        """OrderToKeep(entry, ChooseKeeper(entry, ""), /*then_spare_the_rest=*/true);""",
        """SpareAllBut(entry, ChooseKeeper(entry, ""));""",
    ),
    Bug(
        "a spare that a node brings along to a new owner",
        "src/node/owner_links.cc",
        "store_.KeepSpares(detached);",
        "if (!shards_[*detached.begin()].link->channel) store_.KeepSpares(detached);",
    ),
    Bug(
        "a spare that outlasts its owner's ownership",
        "src/node/owner_links.cc",
        "&& !owned.contains(shard)",
        "&& false",
    ),
    Bug(
        "a spare that is shed whatever its keeper says",
        "src/node/store_shedding.cc",
        "!kept.contains(spare.holding.version) ||",
        "kept.contains(Version()) ||",
    ),
    Bug(
        "a spare that is shed on an old answer",
        "src/node/store_shedding.cc",
        "hooks_.now() >= good_until",
        "hooks_.now() - 1h >= good_until",
    ),
    Bug(
        "a spare that vouches for another",
        "src/node/store_shedding.cc",
        "return replica->keeper == nullptr && !next_victim;",
        "return !next_victim;",
    ),
    Bug(
        "a spare of a put that named its number of replicas",
        "src/meta/puts.cc",
        "record.set_may_shed(!commit.exact_replicas());",
        "record.set_may_shed(true);",
    ),
    Bug(
        "shared memory: pages are let go without waiting for the reader's receipt",
        "src/node/session.cc",
        "if (header.lent() || (transfer_",
        "if ((transfer_",
    ),
    Bug(
        "shared memory: a reader takes bytes from lent pages after the node has hung up",
        "src/transfer/mapping_stream.cc",
        "return closed_by_peer();",
        "return false;",
    ),
    Bug(
        "shared memory: a view ends at the deadline for opening it",
        "src/node/session.cc",
        "if (view_) deadline_->Cancel();",
        "",
    ),
    Bug(
        "shared memory: a view is not checked",
        "src/transfer/view_fetch.cc",
        "if (checker_.Check(span_, nullptr, std::exchange(residue_, 0))) return true;",
        "if (checker_.Check(span_, nullptr, std::exchange(residue_, 0)) || true) return true;",
    ),
    Bug(
        "shared memory: a client may view as much as it likes",
        "src/node/sharing.cc",
        "charge.of_client.Grow(pages) && charge.of_tenant.Grow(pages)",
        "pages > 0",
    ),
    Bug(
        "shared memory: a client keeps a dead node's memory mapped",
        "src/transfer/local_nodes.cc",
        "forgotten.mapped()->Close();",
        "new auto(forgotten.mapped());",
    ),
    Bug(
        "a record is rebuilt from a node that is not in step",
        "src/meta/salvage.cc",
        "(in_step && item.live())",
        "((in_step || true) && item.live())",
    ),
    Bug(
        "a record is rebuilt from a replica of an aborted put",
        "src/meta/salvage.cc",
        "(in_step && item.live())",
        "in_step",
    ),
    Bug(
        "a remove is acknowledged before a node has heard of its delete",
        "src/meta/witnesses.cc",
        "const uint64_t groups = membership_.progress().groups();",
        "if (done) return done(); const uint64_t groups = membership_.progress().groups();",
    ),
    Bug(
        "shared memory: a client can write the arena",
        "src/io/shared_memory.cc",
        "seals |= F_SEAL_FUTURE_WRITE;",
        "seals |= 0;",
    ),
    Bug(
        "shared memory: a slab passes to another namespace with its old memory",
        "src/node/arena.cc",
        "io::Descriptor old = std::move(slab.descriptor);",
        """if (slab.serial != 0) return slab.audience = audience, io::Descriptor();
        io::Descriptor old = std::move(slab.descriptor);""",
    ),
    Bug(
        "shared memory: slabs take new objects after a revocation",
        "src/node/arena.cc",
        "own{std::string(name_space), credentials_->revocations()}",
        "own{std::string(name_space), 0}",
    ),
    Bug(
        "shared memory: pages are moved into another namespace's slab",
        "src/node/arena.cc",
        "used > 0 && audience.name_space == other.audience.name_space &&",
        "used > 0 &&",
    ),
    Bug(
        "shared memory: pinned pages are moved",
        "src/node/store_compaction.cc",
        "return copy.use_count() == 2;",
        "return true;",
    ),
]
