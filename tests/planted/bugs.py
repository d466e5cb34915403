"""What plant.py plants. Each bug replaces `right`, which must be in its file exactly once, with `wrong`."""

from typing import NamedTuple


class Bug(NamedTuple):
    name: str
    file: str
    right: str
    wrong: str


DOUBLE_SHED = Bug(
    "a double shed: the keeper sheds its replica as it says yes",
    "src/node/store/spare_offers.cc",
    "return !next_victim",
    """if (!next_victim) return store_.Lose(*index_.Find(spare.version), ReplicaEvent::kShed), true;
    return false""",
)
LOST_OBJECT = Bug(
    "a lost object: once a spare is shed, the owner has the last copy dropped",
    "src/meta/index/node_reports.cc",
    "copy->failed |= !loss.relay() && !loss.evicted();",
    """for (const Copy& other : entry->copies) {
      if (loss.evicted() && other.state == Copy::kHeld && catalog_.services().roster[other.node].up())
        catalog_.Order(other.node, wire::Order::DROP, *entry, {});
    }
    copy->failed |= !loss.relay() && !loss.evicted();""",
)
NEEDLESS_REPAIR = Bug(
    "a needless repair: a new owner takes every missing replica for a failure",
    "src/meta/placement/replica_sets.cc",
    "if (first || reported.size() < entry.replica_set.size()) entry.replica_set = reported;",
    "if (first) entry.replica_set.assign(entry.origin.replicas, 0);",
)

# The benchmarks' checker must catch these too, on real processes.
FOR_THE_CHECKER = [DOUBLE_SHED, LOST_OBJECT, NEEDLESS_REPAIR]

BUGS = [
    Bug(
        "a repeated key is put again once the first has gone",
        "src/client/operations/put/put_many_operation.cc",
        "won_keys_.contains(object.key)",
        "false",
    ),
    Bug(
        "a change that may have taken effect ends as denied",
        "src/client/operations/change_operation.cc",
        "in_doubt() ? Code::kUnavailable : Code::kDenied",
        "Code::kDenied",
    ),
    Bug(
        "a standby that is behind makes a miss of a newer version",
        "src/client/operations/object_reader.cc",
        "certain_ || (fresh_ && (*placement)->latest)",
        "fresh_",
    ),
    Bug(
        "an early acknowledgement, before the replicas are published",
        "src/meta/index/puts.cc",
        "entry->phase = Entry::kCommitting;",
        "entry->phase = Entry::kCommitting; put->respond(wire::ResponseMessage(wire::OK));",
    ),
    Bug(
        "an early acknowledgement, although a replica was not published",
        "src/meta/index/puts.cc",
        "tally_->all_published &= published;",
        "(void)published;",
    ),
    Bug(
        "a missing pin: a dropped replica's pages are reused while they are being sent",
        "src/node/store.cc",
        "return memory_.Erase(replica);",
        # The object is leaked, so that its pages are not freed a second time.
        """ObjectRef object = memory_.Erase(replica);
        if (object && replica.published()) {
          arena_->Free(object->runs());
          new ObjectRef(object);
        }
        return object;""",
    ),
    Bug(
        "a skipped check: the reader trusts parts that it reads only in part",
        "src/transport/incoming_chunk.cc",
        "&& !failed_part_) failed_part_",
        "&& !span_.needs_residue && !failed_part_) failed_part_",
    ),
    Bug(
        "a skipped check: the node trusts what a writer sends",
        "src/node/serve/incoming_write.cc",
        "if (checksums_[part] != manifest.checksum(part)) return false;",
        "",
    ),
    Bug(
        "a relay's residue taken from the bytes that it holds",
        "src/node/relay/partial_copy.cc",
        "return state_ ^ residue_;",
        """const size_t part = partial_copy_.parts().Containing(part_end_ - 1);
        PartReader all(partial_copy_, part);
        all.PassUnsent(part_end_);
        return state_ ^ all.state_ ^ ~partial_copy_.manifest_->checksum(part) ^
               crc::Skip(crc::kStart, part_end_ - partial_copy_.parts().Begin(part));""",
    ),
    Bug(
        "a residue taken from the sent bytes",
        "src/storage/residues.h",
        """state_ = Fold(object_, state_, std::max(position_, parts.Begin(span.part)), span.offset);
        state_ = crc::Skip(state_, span.length);
        position_ = span.offset + span.length;
        if (!span.ends_part) return 0;
        return Fold(object_, std::exchange(state_, 0), position_, parts.End(span.part));""",
        """if (position_ <= parts.Begin(span.part)) {
          position_ = parts.Begin(span.part);
          state_ = crc::kStart;
        }
        state_ = crc::Skip(state_, span.offset - position_);
        position_ = span.offset + span.length;
        state_ = object_.Extend(state_, span.offset, position_);
        if (!span.ends_part) return 0;
        return ~object_.manifest()->checksum(span.part) ^
               crc::Skip(state_, parts.End(span.part) - position_);""",
    ),
    Bug(
        "a remove that doesn't wait for a silent holder",
        "src/meta/index/retirements.cc",
        "dropping || unheard.leased ||",
        "dropping ||",
    ),
    Bug(
        "a remove that doesn't wait for an earlier owner's leases",
        "src/meta/views/closings.cc",
        "quiet->second.since + kLeaseWait",
        "quiet->second.since",
    ),
    Bug(
        "a new owner that takes a silent node to hold nothing",
        "src/meta/index/catalog.cc",
        "index().Knows(node) || attached(node)",
        "true",
    ),
    Bug(
        "a new owner that overlooks a copy reported during its retirement",
        "src/meta/index/node_reports.cc",
        "|| (entry != nullptr && entry->phase == Entry::kRetiring))",
        ") return false; if (entry != nullptr && entry->phase == Entry::kRetiring) return true; if (false)",
    ),
    Bug(
        "a repair for an earlier owner that goes on after the node's inventory",
        "src/node/control/orders.cc",
        "return shards.contains(ShardOfKey(job.key));",
        "return shards.contains(ShardOfKey(job.key)) && false;",
    ),
    Bug(
        "a node that gets a lease before a logged view names it",
        "src/meta/views/grants.cc",
        "return due && MayGrant() && record.stay <= counted_->number() ? record.stay : 0;",
        "return MayGrant() ? (due ? record.stay : std::max<uint64_t>(node.heartbeat.stay(), 1)) : 0;",
    ),
    Bug(
        "a view that is retired while a member's lease runs",
        "src/meta/views/closings.cc",
        "std::ranges::binary_search(old.leavers, run)",
        "run == kNameless",
    ),
    Bug(
        "a remove that doesn't wait for relays",
        "src/meta/index/catalog.cc",
        "tenure_.places().PlaceOf(copy.node) == Places::kMember",
        "false",
    ),
    Bug(
        "an unguarded ledger write",
        "src/meta/log/log_writer.cc",
        "ledger_.Apply(std::move(group),",
        "group.guards.clear(); ledger_.Apply(std::move(group),",
    ),
    Bug(
        "a poll that grants a full lease",
        "src/node/control/lease.cc",
        "std::min(wire::FromMicros(renewal.lease_us()), kRenewal)",
        "kLease",
    ),
    Bug(
        "a missed deadline: the timer is not set again for a call with an earlier one",
        "src/client/runtime/call_table.cc",
        "if (call->deadline() >= wake_at_) return;",
        "if (wake_at_ < kNever) return;",
    ),
    Bug(
        "a flood of puts evicts what a smaller namespace is sending",
        "src/storage/eviction/fair_share.cc",
        "return other_puts >",
        "return false && other_puts >",
    ),
    Bug(
        "a read that has given up keeps its object, so new ones are evicted",
        "src/node/serve/answer_handler.cc",
        "read.read_id() : 0, deadline_, ",
        "read.read_id() : 0, kNever, ",
    ),
    Bug(
        "a read that goes on receiving after its call has ended",
        "src/transport/incoming_chunk.cc",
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
        "return span + span / 10;",
        "return span;",
    ),
    Bug(
        "a new pool that doesn't wait for the old one's leases",
        "src/meta/views/closings.cc",
        "if (view.servers.empty()) return now >= closing.superseded + kLeaseWait;",
        "if (view.servers.empty()) return true;",
    ),
    Bug(
        "a commit that is counted although its node's stream has closed since",
        "src/meta/index/puts.cc",
        "if (!committed || AttachmentsOf(put->holders) != put->attachments ||",
        "if ((!committed && AttachmentsOf(put->holders) == put->attachments) ||",
    ),
    Bug(
        "a read whose later requests are refused once its node has evicted something else",
        "src/node/serve/answer_handler.cc",
        "if (!replica && !on_disk && !relay) return {wire::MISS};",
        """if (!replica && !on_disk && !relay) return {wire::MISS};
        if (session_.worker().egress().reads().Contains(read.read_id()) && !read.copy() &&
            store.stats().evictions > 0)
          return {wire::MISS};""",
    ),
    Bug(
        "a put that says 'exists' although its own attempt may have been stored",
        "src/client/operations/put/put_operation.cc",
        "if (!doubt_ || wire::VersionOf(response.version()) != doubt_->version()) {",
        "if (!doubt_ || wire::VersionOf(response.version()) != doubt_->version()) { return Conclude(false);",
    ),
    Bug(
        "a hostile tenant's bug: an answer about an old entry is given to a new one of the same version",
        "src/meta/index/catalog.cc",
        "entry != nullptr && entry->serial == serial ? entry : nullptr",
        "serial != 0 ? entry : nullptr",
    ),
    Bug(
        "a hostile tenant's bug: a replica backs any key",
        "src/node/store.cc",
        "replica->key() == key && replica->digest() == digest",
        "!(key.empty() && digest.empty())",
    ),
    Bug(
        "a hostile tenant's bug: a write gets all the memory that it announces",
        "src/node/serve/incoming_write.cc",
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
        "src/meta/repair/reconciler.cc",
        "if (response == nullptr) return;",
        "",
    ),
    Bug(
        "an absent holder: an owner counts its own deafness as the nodes' silence",
        "src/meta/roster.cc",
        "listening_since + kLease);",
        "kLongAgo);",
    ),
    Bug(
        "an absent holder: an owner takes no notice of the nodes that other servers hear",
        "src/meta/roster.cc",
        "heard_elsewhere_[name] = now;",
        "continue;",
    ),
    Bug(
        "an absent holder: a put retires the lost version before it has stored anything",
        "src/meta/index/puts.cc",
        "if (entry != nullptr) retirements_.SendDrops(*entry);",
        "if (entry) return retirements_.Retire(*entry, entry->key,\n"
        "catalog_.tenure().NextStamp(), [] {}), wire::ResponseMessage(wire::RETRY);",
    ),
    Bug(
        "an absent holder: a change goes on without a member whose lease may be renewed",
        "src/meta/index/catalog.cc",
        "unheard.leased |= place == Places::kMember;",
        "unheard.leased |= services_.loop.Now() < SilentAt(info);",
    ),
    Bug(
        "an early acknowledgement, although the replicas were never there at one time",
        "src/meta/index/puts.cc",
        "committed && put->holders.size() > 1",
        "false",
    ),
    Bug(
        "a twin: any process under a node's address is taken for its restart",
        "src/meta/roster.cc",
        "if (nodes_[id].incarnation() == run) return",
        "return",
    ),
    Bug(
        "a false miss: a member that starts from its disk counts as known before its inventory",
        "src/meta/ownership/tenure.cc",
        "if (was_silent || ",
        "if (was_silent || services_.roster.AnyRunAt(node.address(), is_awaited) || ",
    ),
    Bug(
        "an early commit: an inventory's prepared replica goes ahead of its tombstone",
        "src/meta/index/node_reports.cc",
        "!(same && entry->phase == Entry::kPreparing)",
        "true",
    ),
    Bug(
        "a dead version: a remove needs no witness",
        "src/meta/log/shard_log.cc",
        "witnessed_ = witnessed;",
        "witnessed_ = true;",
    ),
    Bug(
        "a dead version: epochs that have left the history go by their numbers",
        "src/meta/log/past.cc",
        "entry.epoch() <= unknown",
        "entry.epoch() <= std::max(unknown, head.forgotten_epoch())",
    ),
    Bug(
        "a lost object: an outdated quota returns though the nodes know better",
        "src/meta/recovery/decision.cc",
        "for (const RolledNode& node : survey.nodes) take_quotas(node.roll.quotas());",
        "",
    ),
    Bug(
        "a lost object: a restart forgets the quotas",
        "src/node/control/owner_links.cc",
        "*saved.mutable_all_quotas() = quotas_;",
        "",
    ),
    Bug(
        "a lost object: what has expired keeps its room",
        "src/node/store/expirer.cc",
        "if (next <= now) hooks_",
        "if (false) hooks_",
    ),
    Bug(
        "a lost replica: a save counts though it ends after the last label",
        "src/node/store/disk.cc",
        "succeeded &= !job.copy->log.closed();",
        "",
    ),
    Bug(
        "a twin: an earlier run is struck off as soon as another answers at its address",
        "src/meta/views/keeper.cc",
        "run->ended() && successor != nullptr",
        "successor != nullptr",
    ),
    Bug(
        "a lost object: a run is forgotten though another server hears it",
        "src/meta/roster.cc",
        "if (known != by_name_hash_.end()) NoteAlive",
        "if (false) NoteAlive",
    ),
    Bug(
        "a lost object: a crash loop crowds an absent node out of the log",
        "src/meta/views/keeper.cc",
        "IsCrowded(*log)",
        "false",
    ),
    Bug(
        "recover: a node below the floor is proved",
        "src/meta/recovery/proof.cc",
        "roll.leased_under() >= last_mark->floor()",
        "true",
    ),
    Bug(
        "recover: a roll is full though a member is missing",
        "src/meta/recovery/proof.cc",
        "proof.members_missing == 0 && (leased",
        "(leased",
    ),
    Bug(
        "recover: one of two histories proves its nodes",
        "src/meta/recovery/proof.cc",
        "if (proof.two_histories) return proof;",
        "",
    ),
    Bug(
        "recover: a latecomer below the floors enters",
        "src/node/control/stocks.cc",
        "control.leased_under() >= admissions.last_mark().floor() &&",
        "",
    ),
    Bug(
        "recover: an unproved node drops its objects without an order",
        "src/node/control/stocks.cc",
        "Entry::kEmpty : Entry::kNotYet;",
        "Entry::kEmpty : Entry::kEmpty;",
    ),
    Bug(
        "recover: an unproved node keeps its objects without an order",
        "src/node/control/stocks.cc",
        "if (among(admissions.kept()))",
        "if (!among(admissions.dropped()))",
    ),
    Bug(
        "disks: the list of drives is swept away",
        "src/meta/log/ledger_sweeper.cc",
        "referred_to_.insert(head.drives());",
        "",
    ),
    Bug(
        "a twin: other servers name a node by its address alone",
        "src/meta/views/view_log.cc",
        "StableHash(address) ^ incarnation",
        "StableHash(address) ^ (incarnation & 0)",
    ),
    DOUBLE_SHED,
    LOST_OBJECT,
    NEEDLESS_REPAIR,
    Bug(
        "a missing repair: failures that a node has forgotten pass for evictions",
        "src/storage/index/failure_log.cc",
        "if (damaged) forgotten_epoch_ =",
        "if (false) forgotten_epoch_ =",
    ),
    Bug(
        "a needless repair: the other holders are not told of an eviction",
        "src/meta/placement/replica_sets.cc",
        "|| members != before) TellHolders(entry, before);",
        "|| members != before) if (members.size() >= before.size()) TellHolders(entry, before);",
    ),
    Bug(
        "room: a quota evicts for a copy",
        "src/node/store.cc",
        "if (quotas_->disks_in_pool()) replica",
        "if (false) replica",
    ),
    Bug(
        "room: a quota evicts for a surplus copy",
        "src/node/store.cc",
        "joins && quotas_->disks_in_pool()",
        "joins && false",
    ),
    Bug(
        "room: puts under way evict a smaller tenant",
        "src/storage/eviction/fair_share.cc",
        "puts_give_way && unused < kInUseFor",
        "puts_give_way && false",
    ),
    Bug(
        "room: the wrong namespace gives way for records",
        "src/storage/disk/disk_tier.cc",
        "by_excess.rbegin()",
        "by_excess.begin()",
    ),
    Bug(
        "room: a put evicts beside replicas that a drive has",
        "src/node/store/room_maker.cc",
        "kMaxNamespacesSearched = 8",
        "kMaxNamespacesSearched = 0",
    ),
    Bug(
        "room: a put evicts all that was waived",
        "src/node/store/quota_account.cc",
        "Kind::kNotExempt",
        "Kind::kAny",
    ),
    Bug(
        "room: a lower quota leaves what was waived",
        "src/node/store/quota_account.cc",
        "quota.recounting = true;",
        "",
    ),
    Bug(
        "room: an object over a new quota is stored",
        "src/meta/placement/quotas.cc",
        "lowered_at + kTakeoverWait",
        "lowered_at",
    ),
    Bug(
        "room: the pool forgets that it has had disks",
        "src/meta/ownership/map_amendments.cc",
        "next.set_has_had_disks(has_had_disks());",
        "",
    ),
    Bug(
        "a false miss: a node that only another server heard counts as long silent",
        "src/meta/ownership/tenure.cc",
        "node.was_long_unheard &&",
        "",
    ),
    Bug(
        "room: others go for what can never fit",
        "src/node/store/quota_account.cc",
        "FindOversized(mark, quotas_[mark])",
        "nullptr",
    ),
    Bug(
        "room: a quota evicts on one node while another has replicas that yield",
        "src/meta/placement/quotas.cc",
        "if (use.victim_yields())",
        "if (false)",
    ),
    Bug(
        "room: a restart counts what was waived",
        "src/node/restart/save.cc",
        "static_cast<uint32_t>(holding.charge)",
        "0",
    ),
    Bug(
        "room: a quota passes over what is outgoing",
        "src/node/store/quota_account.cc",
        "if (disk_) replica =",
        "if (false) replica =",
    ),
    Bug(
        "room: what yields is taken for unread",
        "src/node/store/quota_account.cc",
        "if (InPolicy(replica)) disk_->tier().NoteUse",
        "if (false) disk_->tier().NoteUse",
    ),
    Bug(
        "room: a save for a copy overwrites",
        "src/storage/disk/disk_tier.cc",
        "has_heap && HasRoom(own, *next)",
        "has_heap",
    ),
    Bug(
        "room: a promotion saves as a put does",
        "src/node/store/disk_promotions.cc",
        "SaveAhead({copy.version}, page_count, kForCopy)",
        "SaveAhead({copy.version}, page_count, storage::DiskTier::Saving::kForPut)",
    ),
    Bug(
        "room: a busy relay outlasts replicas",
        "src/node/store/room_maker.cc",
        "if (relays_.GiveWay())",
        "if (false)",
    ),
    Bug(
        "room: a keeper vouches for a failed drive",
        "src/node/store/spare_offers.cc",
        "copy && !disk_->tier().IsSound(copy->log, hooks_.now())",
        "false",
    ),
    Bug(
        "room: a keeper that is cut off vouches for a repair",
        "src/node/store/spare_offers.cc",
        "return granted_within(kInTouchFor);",
        "return true;",
    ),
    Bug(
        "room: a successor counts before its predecessor has ceased to",
        "src/meta/placement/replica_sets.cc",
        "being_replaced_.contains(entry.serial)",
        "false",
    ),
    Bug(
        "a repair that evicts any replica in place of a spare",
        "src/node/store/room_maker_copies.cc",
        "if (before.with_spares < bytes) return false;",
        """if (before.with_spares < bytes) return false;
        if (index_.any()->published())
          store_.Lose(*index_.any(), ReplicaEvent::kEvicted, {repaired, Arrival::kRepair});
        return false;""",
    ),
    Bug(
        "a repair that sheds, and a drain that drops, without an answer from the other holders",
        "src/node/repair/roll_call.cc",
        "(present && loop_.Now() < began_ + kAnswersGoodFor)",
        "(true)",
    ),
    Bug(
        "a drain that an old order can cancel",
        "src/node/control/owner_links.cc",
        "drain.follows() != 0 && drain.follows() != drain_order_",
        "false",
    ),
    Bug(
        "a drain that ends on an old report",
        "src/client/operations/drain_operation.cc",
        "node->drain_order == order_",
        "(node->drain_order == order_ || node->draining != cancel_)",
    ),
    Bug(
        "a missing repair: a replica set names a holder's next run",
        "src/meta/index/puts.cc",
        "!commit.incarnations().empty() &&",
        "false &&",
    ),
    Bug(
        "a missing repair: a new owner rebuilds nothing that was lost before it took over",
        "src/meta/repair/reconciler.cc",
        "return std::ranges::any_of(holders, readable) ?",
        "return std::ranges::any_of(holders, readable) && !entry.inherited ?",
    ),
    Bug(
        "a missing repair: a node that has restarted is taken to have evicted its replicas",
        "src/node/control/owner_links.cc",
        "incarnation_(loop.Random()),",
        "incarnation_(StableHash(config_.advertise)),",
    ),
    Bug(
        "a missing repair: a node forgets what it lost to damage",
        "src/node/store.cc",
        """if (replica.stage != Stage::kFilling && !made_room && why != ReplicaEvent::kExpired)
        failures_.Add(""",
        "if (false && !made_room) failures_.Add(",
    ),
    Bug(
        "a needless repair: an owner that was cut off takes the nodes' silence for their failure",
        "src/meta/repair/reconciler.cc",
        "return std::min(in_touch_since, services_.loop.Now()) + Roster::kReconnectTime;",
        "return std::min(in_touch_since, kLongAgo);",
    ),
    Bug(
        "a spare that stays one when its keeper is gone",
        "src/meta/placement/spares.cc",
        "OrderToKeep(entry, copy, /*then_spare_the_rest=*/false);",
        "continue;",
    ),
    Bug(
        "a spare made without asking the keeper",
        "src/meta/placement/spares.cc",
        """OrderToKeep(entry, ChooseKeeper(entry, ""), /*then_spare_the_rest=*/true);""",
        """SpareAllBut(entry, ChooseKeeper(entry, ""));""",
    ),
    Bug(
        "a spare that a node brings along to a new owner",
        "src/node/control/owner_links.cc",
        "loop_.Now() >= silent_at && !orphans.empty()",
        "false",
    ),
    Bug(
        "a spare that outlasts its owner's ownership",
        "src/node/control/shard_table.cc",
        "effects.detached.insert(index);",
        "",
    ),
    Bug(
        "a spare that is shed whatever its keeper says",
        "src/node/store/spare_offers.cc",
        "!kept.contains(spare.version) ||",
        "kept.contains(Version()) ||",
    ),
    Bug(
        "a spare that is shed on an old answer",
        "src/node/store/spare_offers.cc",
        "hooks_.now() >= good_until",
        "hooks_.now() - 1h >= good_until",
    ),
    Bug(
        "a spare that vouches for another",
        "src/node/store/spare_offers.cc",
        "if (replica->keeper != 0 || replica->BeingRead",
        "if (replica->BeingRead",
    ),
    Bug(
        "a spare of a put that named its number of replicas",
        "src/meta/index/puts.cc",
        "!commit.exact_replicas()}",
        "true}",
    ),
    Bug(
        "shared memory: pages are let go without waiting for the reader's acknowledgement",
        "src/node/serve/read_handler.cc",
        "if (header.lent() || (transfer_",
        "if ((transfer_",
    ),
    Bug(
        "shared memory: a reader takes bytes from lent pages after the node has hung up",
        "src/transport/shm/mapping_stream.cc",
        "return socket().closed_by_peer();",
        "return false;",
    ),
    Bug(
        "a reader believes pages that were lent to its socket, and asks for no confirmation",
        "src/transport/tcp/tcp_transport.cc",
        "const bool lent = chunk.header() &&",
        "const bool lent = false &&",
    ),
    Bug(
        "a reader keeps the first parts of an answer that the node never confirmed",
        "src/transport/tcp/tcp_transport.cc",
        "if (!lent) chunk.Vouch();",
        "chunk.Vouch();",
    ),
    Bug(
        "shared memory: a view ends at the deadline for opening it",
        "src/node/serve/view_handler.cc",
        "session().CancelDeadline();",
        "",
    ),
    Bug(
        "shared memory: a view is not checked",
        "src/transport/incoming_chunk.cc",
        "&& !failed_part_) failed_part_",
        "&& options_.view == nullptr && !failed_part_) failed_part_",
    ),
    Bug(
        "shared memory: a client may view as much as it likes",
        "src/node/serve/sharing.cc",
        "charge.of_client.Grow(pages) && charge.of_tenant.Grow(pages)",
        "pages > 0",
    ),
    Bug(
        "shared memory: a client keeps a dead node's memory mapped",
        "src/transport/shm/local_nodes.cc",
        "forgotten.mapped()->Close();",
        "new auto(forgotten.mapped());",
    ),
    Bug(
        "the log: a node keeps a shard that it synced before the base",
        "src/node/control/shard_state.cc",
        "return behind;",
        "return behind && false;",
    ),
    Bug(
        "the log: a prepared replica is committed without a tombstone",
        "src/meta/index/node_reports.cc",
        "if (provisional && (!logged ||",
        "if (provisional && (false ||",
    ),
    Bug(
        "the log: an entry counts before any node has its mark",
        "src/meta/ownership/tenure.cc",
        "kWitnesses = 3;",
        "kWitnesses = 0;",
    ),
    Bug(
        "disks: an object in use leaves memory for a drive that has failed",
        "src/node/store/disk.cc",
        "copy && copy->log.works() &&",
        "copy &&",
    ),
    Bug(
        "disks: a put evicts if the oldest replicas that a drive has are being read",
        "src/node/store/room_maker.cc",
        "kPlacesLastFor = 1s;",
        "kPlacesLastFor = 1h;",
    ),
    Bug(
        "disks: a put does not wait for saves",
        "src/node/store/disk.cc",
        "kMostWaitedForSaves = 2s;",
        "kMostWaitedForSaves = 0s;",
    ),
    Bug(
        "disks: copies take what a burst of puts needs",
        "src/node/store/disk.cc",
        "return PagesAhead() - std::min(PagesAhead(), store_.relays_.reserve());",
        "return PagesAhead() / 4;",
    ),
    Bug(
        "disks: two bad blocks rest a drive that can be read elsewhere",
        "src/storage/disk/disk_log.cc",
        "drive_->Submit({{Drive::Transfer::kRead, far, read.bytes}}, end);",
        "end(far != 0 ? error : 0);",
    ),
    Bug(
        "disks: a drain at a new address succeeds while its node misses a drive",
        "src/meta/ownership/named_drives.cc",
        "node.heartbeat.unread_drives() > 0 || (MayHaveLostDrives",
        "(MayHaveLostDrives",
    ),
    Bug(
        "disks: a drain succeeds while its node's drive is left out",
        "src/client/operations/drain_operation.cc",
        "if (node.drive_left_out) {",
        "if (false) {",
    ),
    Bug(
        "shared memory: a client can write the arena",
        "src/io/memory/shared_memory.cc",
        "seals |= F_SEAL_FUTURE_WRITE;",
        "seals |= 0;",
    ),
    Bug(
        "shared memory: a slab passes to another namespace with its old memory",
        "src/storage/memory/arena.cc",
        "slab.serial == 0 && slab.descriptor ? io::Descriptor()",
        "slab.descriptor ? io::Descriptor()",
    ),
    Bug(
        "shared memory: slabs take new objects after a revocation",
        "src/storage/memory/arena.cc",
        "own{std::string(name_space), credentials_->revocations()}",
        "own{std::string(name_space), 0}",
    ),
    Bug(
        "shared memory: pages are moved into another namespace's slab",
        "src/storage/memory/arena.cc",
        "used > 0 && audience.name_space == other.audience.name_space &&",
        "used > 0 &&",
    ),
    Bug(
        "shared memory: pinned pages are moved",
        "src/storage/memory/memory_tier.cc",
        "return copy != nullptr && !IsOnlyRef(copy->object);",
        "return copy != nullptr && !IsOnlyRef(copy->object) && slabs_.empty();",
    ),
    Bug(
        "the log: a put leaves no tombstone",
        "src/meta/index/puts.cc",
        "if (!unheard.passed_by) return CommitAll(put);",
        "if (put) return CommitAll(put);",
    ),
    Bug(
        "the log: a remove leaves no tombstone",
        "src/meta/index/retirements.cc",
        "if (of_clear && !unheard.passed_by) return finish();",
        "if (retirement.decided) return finish();",
    ),
    Bug(
        "the log: a remove that finds nothing leaves no tombstone",
        "src/meta/index/retirements.cc",
        "if (unheard.leased) return wait();",
        "return unheard.leased ? wait() : done();",
    ),
    Bug(
        "the log: a put's tombstone does not commit its prepared replicas",
        "src/meta/log/tombstones.cc",
        "latest->of_put &&",
        "false &&",
    ),
    Bug(
        "the log: a new owner does not check the nodes' marks",
        "src/meta/ownership/tenure.cc",
        "if (log.Has(report.mark().position())) continue;",
        "if (true) continue;",
    ),
    Bug(
        "the log: a mark that comes late is not checked",
        "src/meta/ownership/tenure.cc",
        "log_.draft().Has(report.mark().position())",
        "true",
    ),
    Bug(
        "the log: a missing batch of tombstones is overlooked",
        "src/meta/log/tombstones.cc",
        "if (missing != 0)",
        "if (missing == 1)",
    ),
    Bug(
        "the log: a tombstone does not raise the floor",
        "src/meta/index/catalog.cc",
        "if (unheard.above_floor) services_.grants.WantFloor();",
        "unheard.above_floor = false;",
    ),
    Bug(
        "the log: a node is synced before the tombstones are loaded",
        "src/meta/ownership/attachments.cc",
        "tombstones_.loaded() || needs_no_tombstones",
        "true || needs_no_tombstones",
    ),
    Bug(
        "the log: a node that is not on the roster keeps its replicas",
        "src/node/control/shard_table.cc",
        "stranger && state.RestsOnRoster()",
        "stranger && false",
    ),
    Bug(
        "the log: a standby that it does not name takes over warm",
        "src/meta/ownership/tenure.cc",
        "log.head.standby() == services_.membership.id()",
        "true",
    ),
    Bug(
        "the log: a put does not wait for the standby",
        "src/meta/index/puts.cc",
        "services_.feed.WhenMirrored(catalog_.shard(), lifetime_.Guard([count] { count(true); }));",
        "count(true);",
    ),
    Bug(
        "leases: a node serves without one",
        "src/node/serve/short_requests.cc",
        "if (store.leases().CoverAll(now))",
        "if (true)",
    ),
    Bug(
        "leases: one counts from its arrival",
        "src/node/control/shard_table.cc",
        "lease_.TakeGrant(grant, asked);",
        "lease_.TakeGrant(grant, now);",
    ),
    Bug(
        "leases: a node gets one before it has dropped what it missed",
        "src/node/control/shard_table.cc",
        "current.push_back(shard.state.current());",
        "current.push_back(shard.state.current() || shard.server != 0);",
    ),
    Bug(
        "leases: one that has run out is extended before the inventory",
        "src/node/control/shard_table.cc",
        "if (now >= lease_.ends()) state.EndStay();",
        "",
    ),
    Bug(
        "leases: one that runs is not extended during the inventory",
        "src/node/control/shard_state.cc",
        "stage_ = Stage::kListing;",
        "stage_ = Stage::kListing, current_ = false;",
    ),
    Bug(
        "leases: a poll passes with one vote too few",
        "src/meta/views/polls.cc",
        "log_->latest().VotesToPass();",
        "std::max<size_t>(log_->latest().VotesToPass() - 1, 1);",
    ),
    Bug(
        "leases: polls go on past the outage limit",
        "src/meta/views/view_reader.h",
        "Time current_at() const { return current_at_; }",
        "Time current_at() const { return current_at_ + kDefaultOutageLimit; }",
    ),
    Bug(
        "leases: a vote with a later mark counts",
        "src/meta/views/polls.cc",
        "|| !log_->Has(vote.mark())",
        "",
    ),
    Bug(
        "leases: a node takes a stay that it has given up",
        "src/node/control/lease.cc",
        "grant.stay() > given_up_ &&",
        "grant.stay() > 0 &&",
    ),
    Bug(
        "leases: a server grants while it is not confirmed",
        "src/meta/views/grants.cc",
        "&& membership_.confirmed() && MayAct()",
        "&& MayAct()",
    ),
    Bug(
        "leases: a server that may have left the map still grants",
        "src/meta/views/grants.cc",
        "&& !membership_.may_have_left()",
        "",
    ),
    Bug(
        "leases: a server hides the leases that it has given",
        "src/meta/views/grants.cc",
        "renewal.add_leased(roster_[node].name_hash);",
        "(void)node;",
    ),
    Bug(
        "leases: nodes get the mark of an entry that a server lacks",
        "src/meta/views/grants.cc",
        "&& unsettled_.front()->number() <= membership_.read_by_all()",
        "",
    ),
    Bug(
        "leases: an entry counts without witnesses",
        "src/meta/views/grants.cc",
        "if (witnesses < needed || member_is_up != member_has_it) return false;",
        "",
    ),
    Bug(
        "leases: a node's later mark raises no doubt",
        "src/meta/views/grants.cc",
        "return Suspect(node);",
        "return;",
    ),
    Bug(
        "leases: the end of an earlier attachment's inventory stands for the next",
        "src/node/control/owner_links.cc",
        "link.inventory.Cancel(shards);",
        "link.inventory.Cancel({});",
    ),
    Bug(
        "leases: a view closes with one member too few",
        "src/meta/views/closings.cc",
        "old.view.VotersToClose()",
        "old.view.VotersToClose() - 1",
    ),
    Bug(
        "leases: a view closes once one of its servers has left it",
        "src/meta/views/closings.cc",
        "if (unheard.empty()) return leases_over;",
        "if (unheard.size() < view.servers.size()) return leases_over;",
    ),
    Bug(
        "leases: a view is retired while its last renewal runs",
        "src/meta/views/closings.cc",
        "closing.closed + kRenewalWait",
        "closing.closed",
    ),
    Bug(
        "expiry: a read does not notice that the sweep is overdue",
        "src/node/serve/short_requests.cc",
        "if (store.expirer().HasExpired(version, now)) return wire::MISS;",
        "",
    ),
    Bug(
        "quotas: a put is refused by an old map",
        "src/meta/server.cc",
        "!= wire::INVALID || map_is_fresh",
        "!= wire::INVALID || map_is_fresh || true",
    ),
    Bug(
        "eviction: a new object goes before one whose read has ended",
        "src/transfer/jobs/download.cc",
        "if (fetch.long_read) request->node = fetch.node;",
        "",
    ),
    Bug(
        "eviction: an object goes between two requests of its read",
        "src/transfer/jobs/download.cc",
        ".long_read = permit.chunk.bytes < options_.job.bytes",
        ".long_read = false",
    ),
    Bug(
        "eviction: a new object goes before an idle one that was passed over during its read",
        "src/storage/eviction/recency_policy.cc",
        "if (search.in_place_of_oldest || search.now",
        "if (true || search.now",
    ),
    Bug(
        "eviction: an object counts as being read long after its last read",
        "src/storage/index/replica.cc",
        "now < last_read_ + kReadsFadeOver && ",
        "",
    ),
    Bug(
        "expiry: a commit that a later owner finishes keeps its first date",
        "src/meta/index/puts_in_doubt.cc",
        "if (!undated->second.date_heard) StartTtl",
        "if (false) StartTtl",
    ),
    Bug(
        "expiry: a node serves by the latest time that its owner's clock may have",
        "src/node/control/expiries.cc",
        "kServedLateFor = 1700ms",
        "kServedLateFor = 1h",
    ),
    Bug(
        "a clear does not count what an interrupted owner removed",
        "src/client/operations/namespace_operations.cc",
        "removed = shard.found;",
        "removed += 0;",
    ),
    Bug(
        "a node whose large packets are lost counts as silent",
        "src/meta/roster.cc",
        "if (Hears(node, now)) heard.push_back(node.name_hash);",
        "if (Hears(node, now) && !node.loses_large_packets()) heard.push_back(node.name_hash);",
    ),
    Bug(
        "expiry: a ttl begins before the commit",
        "src/meta/index/puts.cc",
        "StartTtl(*entry, put->ttl_ms);",
        "",
    ),
    Bug(
        "expiry: a node's clock keeps what it gained in a silence",
        "src/node/control/expiries.cc",
        "*clock.to_unix_time - (WithClockMargin(since) - since)",
        "*clock.to_unix_time",
    ),
    Bug(
        "listing: a remove that is under way counts as done",
        "src/meta/index/listing.cc",
        "if (entry.phase == Entry::kPreparing) return true;",
        "if (entry.phase == Entry::kPreparing || entry.phase == Entry::kRetiring) return true;",
    ),
    Bug(
        "expiry: a relay is not told of it",
        "src/meta/placement/relays.cc",
        "wire::SetOrigin(order.mutable_origin(), entry.origin);",
        "",
    ),
    Bug(
        "expiry: the standby does not keep it",
        "src/meta/index/standby.cc",
        "entry->origin.expires_ms = change.expires_ms();",
        "",
    ),
    Bug(
        "expiry: a node follows any server's clock",
        "src/node/control/owner_links.cc",
        "if (!shards_.ShardsOf(server).empty()) "
        "store_.expirer().SetClocks(shards_.ShardsOf(server), reading);",
        "store_.expirer().SetClocks(shards_.ShardsOf(server), reading);\n"
        "    for (const Link& other : links_.all())\n"
        "      store_.expirer().SetClocks(shards_.ShardsOf(other.number), reading);",
    ),
    Bug(
        "clear: an inventory is not held against prefixes",
        "src/meta/log/tombstones.cc",
        "prefixes_.Any(last_namespace_.second.first, key, ends)",
        "false",
    ),
    Bug(
        "clear: a prefix's tombstone is trimmed though its folder has receipts",
        "src/meta/log/tombstones.cc",
        "prefix->folder() != 0 && receipts_.MayHaveFolder(prefix->folder())",
        "false",
    ),
    Bug(
        "pins: a copy leaves its source's pin behind",
        "src/node/store.cc",
        "if (copy) pinning_->AddClientPin(replica, now + copy->pinned_for);",
        "",
    ),
    Bug(
        "pins: a drain does not hand a pin over",
        "src/node/repair/repairer.cc",
        "> copy_->roll_call->pinned_for()",
        "> Duration::max()",
    ),
    Bug(
        "explain: an eviction passes for a remove",
        "src/meta/index/fates.cc",
        "return wire::EVICTED;",
        "return wire::REMOVED;",
    ),
    Bug(
        "clear: no tombstone before the pass",
        "src/meta/index/clears.cc",
        "catalog_.tenure().tombstones().Add(job.name, job.before, /*of_put=*/false, [] {});",
        "",
    ),
    Bug(
        "clear: no tombstone after the pass",
        "src/meta/index/clears.cc",
        "catalog_.tenure().tombstones().Add(job.name, job.before, /*of_put=*/false, std::move(answer));",
        "catalog_.tenure().log().WhenCounted(std::move(answer));",
    ),
    Bug(
        "clear: it does not wait for a node that may hold any key",
        "src/meta/index/clears.cc",
        "catalog_.UnheardForChange(nullptr).leased",
        "false",
    ),
    Bug(
        "clear: it passes over a put that is under way",
        "src/meta/index/clears.cc",
        "if (entry.phase < Entry::kLive) return false;",
        "if (entry.phase < Entry::kLive) return true;",
    ),
    Bug(
        "clear: it passes over a mirror's entries",
        "src/meta/index/clears.cc",
        ": entry.inherited;",
        ": false;",
    ),
    Bug(
        "clear: a request that was held up takes what has been put since",
        "src/meta/index/clears.cc",
        "std::min(now, wire::StampOf(call.before()))",
        "now",
    ),
    Bug(
        "listing: it does not wait for unknown inventories",
        "src/meta/index/listing.cc",
        "unknown.awaited || unknown.may_be_heard",
        "unknown.may_be_heard",
    ),
    Bug(
        "disks: an owner keeps no drop notes",
        "src/meta/ownership/checkpoints.cc",
        "notes_.contains(StableHash(key))",
        "key.empty()",
    ),
    Bug(
        "disks: a new owner takes its notes for complete",
        "src/meta/ownership/checkpoints.cc",
        "|| *believed < At(noted_since_)",
        "",
    ),
    Bug(
        "disks: a label older than the checkpoint is believed",
        "src/meta/ownership/attachments.cc",
        "log.oldest_label()",
        "log.base()",
    ),
    Bug(
        "disks: the checkpoint passes a drive that is left out",
        "src/meta/ownership/checkpoints.cc",
        "drives_.hold_checkpoint()",
        "false",
    ),
    Bug(
        "disks: the checkpoint passes a drive's older label",
        "src/node/restart/disk_labels.cc",
        "drive.fallback = std::exchange(drive.durable, ",
        "drive.fallback = (drive.durable = ",
    ),
    Bug(
        "disks: one that fails to open gives misses at once",
        "src/meta/index/catalog.cc",
        "node.heartbeat.awaits_drive()",
        "false",
    ),
    Bug(
        "disks: the checkpoint passes a node that is away",
        "src/meta/ownership/checkpoints.cc",
        "Attachment::kDetached) return Stamp();",
        "Attachment::kDetached) continue;",
    ),
    Bug(
        "disks: the checkpoint waits for a node that has rebooted",
        "src/meta/ownership/checkpoints.cc",
        "replaced = node.succeeded() &&",
        "replaced = false &&",
    ),
    Bug(
        "disks: a first checkpoint vouches for forgotten nodes",
        "src/meta/ownership/checkpoints.cc",
        "places_.strangers_left()",
        "Stamp()",
    ),
    Bug(
        "disks: a clone accounts for its original",
        "src/meta/ownership/named_drives.cc",
        "set_difference(gone, come,",
        "set_difference(gone, found,",
    ),
    Bug(
        "disks: they are served before the standby has heard of them",
        "src/meta/shard.cc",
        "attachment.from_disk || attachment.behind",
        "attachment.from_disk && false",
    ),
    Bug(
        "disks: a label names what has been dropped",
        "src/storage/disk/disk_tier.cc",
        "drive.live.Remove(entry.copy->id);",
        "",
    ),
    Bug(
        "disks: kept memory takes any disk",
        "src/node/restart/disk_labels.cc",
        "!found.kept ||",
        "",
    ),
    Bug(
        "disks: labels are written in the order in which they arrive",
        "src/storage/disk/disk_log_labels.cc",
        "label.number < last_asked_",
        "false",
    ),
    Bug(
        "disks: a label does not stand for a copy that has been moved",
        "src/storage/disk/scan.cc",
        "std::vector<ListingId> ids = listing.moved_from;",
        "std::vector<ListingId> ids;",
    ),
    Bug(
        "disks: a read that fails is taken for damage",
        "src/storage/disk/disk_log_reads.cc",
        "error != 0 && error != Drive::kCutShort",
        "false",
    ),
    Bug(
        "disks: one that cannot be read is taken for blank",
        "src/storage/disk/rereads.cc",
        "answers ? read->failures + 1 : 0",
        "read->failures + 1",
    ),
    Bug(
        "disks: one that was held is served unjudged",
        "src/node/restart/disk_labels.cc",
        "hooks_.rejoin(joined);\n  log.BeginReturn();",
        "log.BeginReturn();",
    ),
    Bug(
        "disks: the checkpoint passes one that is held",
        "src/node/restart/disk_labels.cc",
        "drive.held && drive.held->listings.empty()",
        "drive.held",
    ),
    Bug(
        "disks: a summary goes over the last",
        "src/storage/disk/disk_log_labels.cc",
        "1 - places->next",
        "places->next",
    ),
    Bug(
        "disks: a summary goes over the last that is durable",
        "src/storage/disk/disk_log_labels.cc",
        "write.places->durable_by > flushed_",
        "false",
    ),
    Bug(
        "disks: a dense segment is moved",
        "src/storage/disk/retention.cc",
        "<= dense_over",
        "<= dense_over * 2",
    ),
    Bug(
        "disks: what is being read leaves the LRU cache",
        "src/storage/disk/retention.cc",
        "rank == 1 && oldest",
        "false && oldest",
    ),
    Bug(
        "disks: a restart forgets which were read last",
        "src/storage/disk/retention.cc",
        "rank * 1h",
        "1h + Duration(2 * adopted_)",
    ),
    Bug(
        "disks: a moved copy is believed before it is durable",
        "src/storage/disk/scan.cc",
        "!first && IsDurable(listing)",
        "!first",
    ),
    Bug(
        "disks: a scan takes the older of two copies",
        "src/storage/disk/scan.cc",
        "!first && IsDurable(listing)",
        "!first && false",
    ),
    Bug(
        "disks: a label goes over the last",
        "src/storage/disk/disk_log_labels.cc",
        "{label_place_.slot, !label_place_.in_middle}",
        "label_place_",
    ),
    Bug(
        "disks: damage in memory drops the copy on a drive too",
        "src/node/store/disk.cc",
        "if (!copy || !copy->ManifestIntact()) return false; if (replica->memory != nullptr) damaged",
        """if (true) return false;
  if (replica->memory != nullptr) damaged""",
    ),
    Bug(
        "disks: a later mark goes with its earlier epoch",
        "src/node/restart/merged_labels.cc",
        "if (progress(label) > progress(shard))",
        "if (label.epoch() >= shard.epoch() && progress(label) > progress(shard))",
    ),
    Bug(
        "restarts: kept memory of any format is read",
        "src/node/restart/index_file.cc",
        "version == 0 || version > kVersion",
        "version == 0",
    ),
    Bug(
        "room: copies do not yield to puts",
        "src/meta/placement/quotas.cc",
        "loop_.Now() < std::max(account.waiver_reported, disk_reported_) + kLease",
        "false",
    ),
    Bug(
        "room: promoted objects never yield",
        "src/node/store/quota_account.cc",
        "if (replica != nullptr) return {.replica = replica, .yields = true,",
        """if (replica != nullptr && replica->charge == Charge::kFull) replica = nullptr;
  if (replica != nullptr) return {.replica = replica, .yields = true,""",
    ),
    Bug(
        "disks: an object in use is the first to lose its record",
        "src/storage/disk/disk_tier.cc",
        "share.splice(share.end(), share, share.iterator_to(entries_.at(replica.version)));",
        "",
    ),
    Bug(
        "disks: a move's failed read counts as a failed write",
        "src/storage/disk/disk_log.cc",
        "std::ranges::fill(read.bytes, std::byte{});",
        "std::ranges::fill(read.bytes, std::byte{}), Rest(EIO, objects_fail_);",
    ),
    Bug(
        "disks: a read is given up unless all its transfers succeed in one round",
        "src/storage/disk/rereads.cc",
        """for (const Drive::Transfer& transfer : std::exchange(read->transfers, {})) {
    drive_.Submit({transfer}, [read, transfer, left, then](int error) {
      if (error != 0) read->error = error, read->transfers.push_back(transfer);""",
        """const auto all = std::exchange(read->transfers, {});
  for (const Drive::Transfer& transfer : all) {
    drive_.Submit({transfer}, [read, all, left, then](int error) {
      if (error != 0) read->error = error, read->transfers = all;""",
    ),
    Bug(
        "an owner says that the ledger is lost, though its renewals land",
        "src/meta/ownership/membership.cc",
        "std::max(watches_.last_poll(), last_renewal)",
        "std::min(watches_.last_poll(), last_renewal)",
    ),
    Bug(
        "restarts: what was being read is forgotten",
        "src/node/store.cc",
        "if (being_read) replica",
        "if (being_read && false) replica",
    ),
    Bug(
        "disks: saves take the budget of a move that is due",
        "src/node/store/disk.cc",
        "when == DiskLog::When::kLater ?",
        "false ?",
    ),
    Bug(
        "disks: a label does not wait for summaries",
        "src/storage/disk/disk_log_labels.cc",
        "AfterSummaries([write, end](int) { write(end); });",
        "write(end);",
    ),
    Bug(
        "disks: a segment is reused while its summary waits",
        "src/storage/disk/disk_log_segments.cc",
        "!SummaryUnderWay(geometry_.EndOfSummary(sequence, 0))",
        "true",
    ),
    Bug(
        "disks: a summary overtakes an earlier one",
        "src/storage/disk/disk_log_labels.cc",
        "if (!waits) Begin(",
        "if (!waits || summaries_.back()->places) Begin(",
    ),
    Bug(
        "disks: a summary that failed is not written again",
        "src/storage/disk/disk_log_labels.cc",
        "summary->failures < kFailuresOfABadBlock",
        "false",
    ),
    Bug(
        "disks: a stalled one is probed only at its slow block",
        "src/storage/disk/disk_log_reads.cc",
        "Scramble(number) % segments_begun_",
        "0",
    ),
    Bug(
        "disks: saves to a hung one keep others from beginning",
        "src/storage/disk/disk_tier.cc",
        "lags ? saving_.amount",
        "lags && false ? saving_.amount",
    ),
    Bug(
        "disks: one that is missing at an upgrade with kept memory is not awaited",
        "src/meta/ownership/named_drives.cc",
        "node.heartbeat.kept_disks()",
        "false",
    ),
    Bug(
        "disks: a restart forgets what was read",
        "src/node/store/disk_recovery.cc",
        "std::move(copy), rank);",
        "std::move(copy), 0);",
    ),
    Bug(
        "restarts: a slab with private memory is not kept",
        "src/storage/memory/arena_restarts.cc",
        "if (slab.used == 0) continue;",
        "if (slab.used == 0 || !slab.descriptor) continue;",
    ),
    Bug(
        "disks: one vouches for the memory that is kept beside it",
        "src/meta/ownership/tenure.cc",
        "&& !report.has_memory_synced()",
        "",
    ),
    Bug(
        "disks: a node serves them before it has a pool",
        "src/node/control/owner_links.cc",
        "store_.leases().Set(shards_.lease().ends(), shards_.Current());",
        "has_pool() ? store_.leases().Set(shards_.lease().ends(), shards_.Current())\n"
        "             : store_.leases().Set(kNever, {true});",
    ),
    Bug(
        "an inventory ends before its node has obeyed the drops that it caused",
        "src/meta/shard_set.cc",
        "if (!ordered) return end(nullptr);",
        "if (!ordered || true) return end(nullptr);",
    ),
    Bug(
        "disks: a node that stops tells the pool not to expect them",
        "src/node/node.cc",
        "store_.stats().disk_replicas > 0 || has_held",
        "false",
    ),
    Bug(
        "places: a node that an earlier owner has synced is passed by",
        "src/meta/ownership/places.cc",
        "record.stay <= inherited_stays_",
        "false",
    ),
    Bug(
        "places: a node that this owner has synced since its return is passed by",
        "src/meta/ownership/places.cc",
        "record.stay == attachments_[node].synced_in",
        "false",
    ),
    Bug(
        "places: a node that is back only at other servers holds changes up",
        "src/meta/ownership/places.cc",
        "record.as_nameless && record.absent_since == 0",
        "true",
    ),
    Bug(
        "places: tombstones end for a node that the base has not passed",
        "src/meta/ownership/places.cc",
        "AboveLastSyncOf(granted) <= log.base()",
        "granted != kNever",
    ),
    Bug(
        "the log: a node drops a version for a put whose tombstone never lands",
        "src/meta/ownership/tenure.cc",
        "!(report.current() || report.empty())",
        "false",
    ),
    Bug(
        "a spare that outlasts its owner for ever",
        "src/node/control/owner_links.cc",
        "store_.spares().KeepSpares({shards.begin(), shards.end()});",
        "(void)shards;",
    ),
]
