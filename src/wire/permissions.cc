#include "wire/permissions.h"

#include <algorithm>

#include "base/limits.h"
#include "wire/fields.h"
#include "wire/pool_mark.h"

namespace rangewell::wire {
namespace {

using access::Right;

// --- Limits

constexpr FieldLimit Key(int number) { return Bytes(number, kMaxNamespaceBytes + 1 + kMaxKeyBytes); }
constexpr FieldLimit Address(int number) { return Bytes(number, kMaxAddressBytes); }
constexpr FieldLimit Text(int number) { return Bytes(number, 4 * kKiB); }
constexpr FieldLimit ManifestBytes(int number) { return Bytes(number, kMaxManifestBytes); }

// Three numbers below kMaxObjectBytes, of 6 bytes each, and a count.
constexpr size_t kMaxBytesPerPattern = 21;
constexpr size_t kMaxNodesAvoided = 1024;

constexpr FieldLimit kRead[] = {
    Nested(Read::kVersionFieldNumber),
    Bytes(Read::kPatternsFieldNumber, kMaxExtentsPerRequest* kMaxBytesPerPattern)};
constexpr FieldLimit kEndRead[] = {Nested(EndRead::kVersionFieldNumber)};
constexpr FieldLimit kWrite[] = {Key(Write::kKeyFieldNumber), Nested(Write::kVersionFieldNumber)};
constexpr FieldLimit kSeal[] = {ManifestBytes(Seal::kManifestFieldNumber)};
constexpr FieldLimit kSmallWrite[] = {Key(SmallWrites::Item::kKeyFieldNumber),
                                      Nested(SmallWrites::Item::kVersionFieldNumber),
                                      // Its size and one checksum, and then the attributes.
                                      Bytes(SmallWrites::Item::kManifestFieldNumber,
                                            sizeof(uint64_t) + sizeof(uint32_t) + kMaxSmallObjectBytes),
                                      Bytes(SmallWrites::Item::kDataFieldNumber, kMaxSmallObjectBytes)};
constexpr FieldLimit kSmallWrites[] = {
    Repeated(kMaxSmallWrites, Nested(SmallWrites::kItemsFieldNumber, kSmallWrite))};
constexpr FieldLimit kRecheck[] = {Nested(Recheck::kVersionFieldNumber)};
constexpr FieldLimit kWithdraw[] = {Key(Withdraw::kKeyFieldNumber), Nested(Withdraw::kVersionFieldNumber)};
constexpr FieldLimit kSpare[] = {Nested(WillKeep::Replica::kVersionFieldNumber)};
constexpr FieldLimit kWillKeep[] = {
    Repeated(kMaxSparesPerQuestion, Nested(WillKeep::kReplicasFieldNumber, kSpare))};

constexpr FieldLimit kLookupKey[] = {Key(Lookup::Key::kKeyFieldNumber),
                                     Nested(Lookup::Key::kKnownFieldNumber)};
constexpr FieldLimit kLookup[] = {Repeated(kMaxKeysPerLookup, Nested(Lookup::kKeysFieldNumber, kLookupKey))};
constexpr FieldLimit kSpread[] = {Key(Spread::kKeyFieldNumber), Nested(Spread::kReadFieldNumber, kRead)};
constexpr FieldLimit kPlace[] = {Key(Place::kKeyFieldNumber), Nested(Place::kInDoubtFieldNumber),
                                 Repeated(kMaxReplicas, Address(Place::kKeepFieldNumber)),
                                 Repeated(kMaxNodesAvoided, Address(Place::kAvoidFieldNumber))};
constexpr FieldLimit kCommit[] = {Key(Commit::kKeyFieldNumber),
                                  Nested(Commit::kVersionFieldNumber),
                                  Nested(Commit::kAsOfFieldNumber),
                                  ManifestBytes(Commit::kManifestFieldNumber),
                                  Repeated(kMaxReplicas, Address(Commit::kHoldersFieldNumber)),
                                  Bytes(Commit::kIncarnationsFieldNumber, sizeof(uint64_t) * kMaxReplicas)};
constexpr FieldLimit kRemove[] = {Key(Remove::kKeyFieldNumber), Nested(Remove::kVersionFieldNumber),
                                  Nested(Remove::kFoundAtFieldNumber)};
constexpr FieldLimit kListCursor[] = {Key(ListCursor::kKeyFieldNumber)};
constexpr FieldLimit kList[] = {Key(List::kPrefixFieldNumber), Nested(List::kFromFieldNumber, kListCursor)};
constexpr FieldLimit kClearShard[] = {Key(ClearShard::kPrefixFieldNumber),
                                      Nested(ClearShard::kBeforeFieldNumber)};
constexpr FieldLimit kObjectCall[] = {Key(ObjectCall::kKeyFieldNumber),
                                      Address(ObjectCall::kNodeFieldNumber)};
constexpr FieldLimit kResize[] = {Nested(Resize::kFromVersionFieldNumber)};
constexpr FieldLimit kTouchKey[] = {Key(Touch::Key::kKeyFieldNumber)};
constexpr FieldLimit kTouch[] = {Repeated(kMaxKeysPerLookup, Nested(Touch::kKeysFieldNumber, kTouchKey))};
constexpr FieldLimit kDrain[] = {Address(Drain::kNodeFieldNumber)};
constexpr FieldLimit kForget[] = {Address(Forget::kAddressFieldNumber)};
constexpr FieldLimit kQuotaCall[] = {Bytes(QuotaCall::kNameSpaceFieldNumber, kMaxNamespaceBytes)};
constexpr FieldLimit kQuotaUses[] = {Repeated(kMaxQuotas, Nested(QuotaUses::kUsesFieldNumber))};

constexpr FieldLimit kMark[] = {Nested(Mark::kPositionFieldNumber),
                                Bytes(Mark::kHistoryFieldNumber, 4 * kKiB),
                                Repeated(64, Nested(Mark::kGapsFieldNumber))};
constexpr FieldLimit kPoolMark[] = {Nested(PoolMark::kPositionFieldNumber),
                                    Text(PoolMark::kLedgerFieldNumber),
                                    Repeated(kTermsInAMark, Nested(PoolMark::kHistoryFieldNumber))};
constexpr FieldLimit kShardReport[] = {
    Nested(ShardReport::kMarkFieldNumber, kMark), Nested(ShardReport::kSyncedFieldNumber),
    Nested(ShardReport::kMemorySyncedFieldNumber), Nested(ShardReport::kLabelFieldNumber)};
constexpr FieldLimit kShardReports[] = {
    Repeated(size_t{2} * kMaxShards, Nested(ShardReports::kReportsFieldNumber, kShardReport))};
constexpr FieldLimit kVote[] = {Nested(Vote::kMarkFieldNumber)};
constexpr FieldLimit kOrigin[] = {Nested(PutOrigin::kStampFieldNumber)};

constexpr FieldLimit kHot[] = {Key(NodeHeartbeat::Hot::kKeyFieldNumber),
                               Nested(NodeHeartbeat::Hot::kVersionFieldNumber)};
constexpr FieldLimit kFigures[] = {Bytes(NamespaceFigures::kNameFieldNumber, kMaxNamespaceBytes)};
constexpr FieldLimit kQuota[] = {Bytes(PoolMap::Settings::Quota::kNameSpaceFieldNumber, kMaxNamespaceBytes)};
constexpr FieldLimit kQuotas[] = {
    Nested(PoolMap::Settings::kOutageLimitFieldNumber),
    Repeated(2 * kMaxQuotas, Nested(PoolMap::Settings::kQuotasFieldNumber, kQuota))};
constexpr FieldLimit kStock[] = {Nested(Stock::kGenerationFieldNumber), Text(Stock::kDriveFieldNumber)};
constexpr FieldLimit kRolledShard[] = {Nested(NodeRoll::Shard::kMarkFieldNumber, kMark),
                                       Nested(NodeRoll::Shard::kSyncedFieldNumber)};
constexpr FieldLimit kNodeRoll[] = {
    Nested(NodeRoll::kMemoryFieldNumber, kStock),
    Nested(NodeRoll::kMarkFieldNumber, kPoolMark),
    Repeated(kMaxItemsPerReport, Address(NodeRoll::kServersFieldNumber)),
    Repeated(kMaxShards, Nested(NodeRoll::kShardsFieldNumber, kRolledShard)),
    Repeated(kMaxItemsPerReport, Nested(NodeRoll::kDrivesFieldNumber, kStock)),
    Nested(NodeRoll::kQuotasFieldNumber, kQuotas)};
constexpr FieldLimit kNodeHeartbeat[] = {
    Nested(NodeHeartbeat::kGenerationFieldNumber),
    Nested(NodeHeartbeat::kMarkFieldNumber),
    Repeated(kMaxItemsPerReport, Nested(NodeHeartbeat::kApartFieldNumber, kStock)),
    Repeated(kMaxItemsPerReport, Nested(NodeHeartbeat::kNameSpacesFieldNumber, kFigures)),
    Nested(NodeHeartbeat::kMemoryTierFieldNumber),
    Nested(NodeHeartbeat::kDiskTierFieldNumber),
    Address(NodeHeartbeat::kAddressFieldNumber),
    Text(NodeHeartbeat::kDomainFieldNumber),
    Nested(NodeHeartbeat::kRoomFieldNumber),
    Bytes(NodeHeartbeat::kDrivesFieldNumber, sizeof(uint64_t) * kMaxItemsPerReport),
    Address(NodeHeartbeat::kDialedFieldNumber),
    Repeated(kMaxItemsPerReport, Nested(NodeHeartbeat::kHotFieldNumber, kHot))};
constexpr FieldLimit kItem[] = {
    Key(Inventory::Item::kKeyFieldNumber), Nested(Inventory::Item::kVersionFieldNumber),
    Bytes(Inventory::Item::kReplicaSetFieldNumber, sizeof(uint64_t) * kMaxReplicas),
    Text(Inventory::Item::kDigestFieldNumber), Nested(Inventory::Item::kOriginFieldNumber, kOrigin)};
constexpr FieldLimit kInventory[] = {
    Repeated(kMaxShards, Nested(Inventory::kShardsFieldNumber)),
    Repeated(kMaxItemsPerReport, Nested(Inventory::kItemsFieldNumber, kItem))};
constexpr FieldLimit kLoss[] = {Key(Losses::Loss::kKeyFieldNumber),
                                Nested(Losses::Loss::kVersionFieldNumber)};
constexpr FieldLimit kLosses[] = {Repeated(kMaxItemsPerReport, Nested(Losses::kLossesFieldNumber, kLoss))};
constexpr FieldLimit kUse[] = {Key(Uses::Use::kKeyFieldNumber), Nested(Uses::Use::kVersionFieldNumber)};
constexpr FieldLimit kUses[] = {Repeated(kMaxItemsPerReport, Nested(Uses::kUsesFieldNumber, kUse))};
constexpr FieldLimit kRefusal[] = {Text(Response::Refusal::kReasonFieldNumber)};
constexpr FieldLimit kHolder[] = {Address(Whereabouts::Holder::kAddressFieldNumber)};
constexpr FieldLimit kWhereabouts[] = {
    Repeated(kMaxItemsPerReport, Nested(Whereabouts::kHoldersFieldNumber, kHolder))};
constexpr FieldLimit kToMove[] = {Key(ResizeStep::Replica::kKeyFieldNumber)};
constexpr FieldLimit kResizeStep[] = {
    Repeated(kMaxMovesPerStep, Nested(ResizeStep::kToMoveFieldNumber, kToMove)),
    Nested(ResizeStep::kNextVersionFieldNumber)};
constexpr FieldLimit kResponse[] = {
    Repeated(kMaxSmallWrites, Nested(Response::kRefusalsFieldNumber, kRefusal)),
    Text(Response::kReasonFieldNumber),
    Nested(Response::kWhereaboutsFieldNumber, kWhereabouts),
    Nested(Response::kResizeStepFieldNumber, kResizeStep),
    Nested(Response::kVersionFieldNumber),
    Nested(Response::kFoundAtFieldNumber),
    Nested(Response::kItemFieldNumber, kItem),
    Nested(Response::kNodeRoomFieldNumber),
    Bytes(Response::kAlsoAnswersFieldNumber, 10 * kMaxOrdersPerResponse),
    Bytes(Response::kKeptFieldNumber, kMaxSparesPerQuestion),
    Bytes(Response::kIncarnationsFieldNumber, sizeof(uint64_t) * kMaxReplicas),
    Repeated(kMaxReplicas, Address(Response::kNodesFieldNumber)),
    ManifestBytes(Response::kManifestFieldNumber)};
constexpr FieldLimit kSync[] = {Bytes(Sync::kShardsFieldNumber, size_t{2} * kMaxShards),
                                Bytes(Sync::kFollowingFieldNumber, size_t{2} * kMaxShards)};

// --- Scopes

bool MayRead(const access::Grant& grant, const VersionId& version) {
  return grant.AllowsReading(VersionOf(version));
}
bool MayRead(const access::Grant& grant, const std::string& key) { return grant.Allows(Right::kRead, key); }
bool MayWrite(const access::Grant& grant, const std::string& key) { return grant.Allows(Right::kWrite, key); }
bool MayCreate(const access::Grant& grant, const auto& object) {
  return grant.AllowsCreating(object.key(), VersionOf(object.version()));
}

bool AdministersAll(const access::Grant& grant, const Message&) {
  return grant.Allows(Right::kAdmin, access::kEveryNamespace);
}

bool MayCallAboutObject(const access::Grant& grant, const Message& message) {
  const ObjectCall& call = message.object_call();
  if (call.kind() == ObjectCall::EXPLAIN || call.kind() == ObjectCall::PREFETCH)
    return MayRead(grant, call.key());
  // The others are steps of a resize.
  return call.kind() == ObjectCall::PIN ? MayWrite(grant, call.key()) : AdministersAll(grant, message);
}

// For a message that names no key or version, or that needs a right which is not bound to namespaces.
bool Unscoped(const access::Grant&, const Message&) { return true; }

}  // namespace

// Each use is a rule of its own. `in_scope` is an expression in `grant` and `message`.
#define RW_RULE(right, fields, in_scope)                                                             \
  {                                                                                                  \
    static constexpr Rule kRule(                                                                     \
        right, fields, [](const access::Grant& grant, const Message& message) { return in_scope; }); \
    return &kRule;                                                                                   \
  }

// The switch has no default, so that the compiler asks for a rule for each new type.
#pragma GCC diagnostic error "-Wswitch"

const Rule* RuleFor(Message::BodyCase type) {
  switch (type) {
    case Message::kRead:
      RW_RULE(Right::kRead, kRead, MayRead(grant, message.read().version()))
    case Message::kEndRead:
      RW_RULE(Right::kRead, kEndRead, MayRead(grant, message.end_read().version()))
    case Message::kGetManifest:
      RW_RULE(Right::kRead, {}, MayRead(grant, message.get_manifest()))
    case Message::kRecheck:
      RW_RULE(Right::kRead, kRecheck, MayRead(grant, message.recheck().version()))
    case Message::kLookup:
      RW_RULE(Right::kRead, kLookup, std::ranges::all_of(message.lookup().keys(), [&](auto& one) {
                return MayRead(grant, one.key());
              }))
    case Message::kTouch:
      RW_RULE(Right::kRead, kTouch, std::ranges::all_of(message.touch().keys(), [&](auto& one) {
                return MayRead(grant, one.key());
              }))
    case Message::kSpread:
      RW_RULE(Right::kRead, kSpread, MayRead(grant, message.spread().key()))
    case Message::kList:
      RW_RULE(Right::kRead, kList, MayRead(grant, message.list().prefix()))
    case Message::kObjectCall:
      RW_RULE(Right::kRead, kObjectCall, MayCallAboutObject(grant, message))
    case Message::kAck:
    case Message::kListSlabs:
      RW_RULE(Right::kRead, {}, Unscoped(grant, message))
    case Message::kGetMap:
    case Message::kDescribe:
      RW_RULE(Right::kWatch, {}, Unscoped(grant, message))
    case Message::kQuotaCall:
      RW_RULE(Right::kWatch, kQuotaCall,
              grant.Allows(message.quota_call().set() ? Right::kAdmin : Right::kWatch,
                           message.quota_call().name_space()))

    case Message::kWrite:
      RW_RULE(Right::kWrite, kWrite, MayCreate(grant, message.write()))
    case Message::kSeal:
      RW_RULE(Right::kWrite, kSeal, Unscoped(grant, message))
    case Message::kSmallWrites:
      RW_RULE(Right::kWrite, kSmallWrites,
              std::ranges::all_of(message.small_writes().items(),
                                  [&](auto& item) { return MayCreate(grant, item); }))
    case Message::kWithdraw:
      RW_RULE(Right::kWrite, kWithdraw, MayCreate(grant, message.withdraw()))
    case Message::kPlace:
      RW_RULE(Right::kWrite, kPlace, MayWrite(grant, message.place().key()))
    case Message::kCommit:
      RW_RULE(Right::kWrite, kCommit, MayCreate(grant, message.commit()))
    case Message::kRemove:
      RW_RULE(Right::kWrite, kRemove, MayWrite(grant, message.remove().key()))
    case Message::kClearShard:
      RW_RULE(Right::kWrite, kClearShard, MayWrite(grant, message.clear_shard().prefix()))

    case Message::kDrain:
      RW_RULE(Right::kAdmin, kDrain, Unscoped(grant, message))

    case Message::kResize:  // Its answer has keys of any namespace.
      RW_RULE(Right::kAdmin, kResize, AdministersAll(grant, message))
    case Message::kForget:
      RW_RULE(Right::kAdmin, kForget, Unscoped(grant, message))
    case Message::kRollCall:  // Its answer has every namespace's quota, and it can halt the pool.
      RW_RULE(Right::kAdmin, {}, AdministersAll(grant, message))
    case Message::kNodeRoll:
      RW_RULE(Right::kServer, kNodeRoll, Unscoped(grant, message))
    case Message::kNodeHeartbeat:
      RW_RULE(Right::kServer, kNodeHeartbeat, Unscoped(grant, message))
    case Message::kShardReports:
      RW_RULE(Right::kServer, kShardReports, Unscoped(grant, message))
    case Message::kVote:
      RW_RULE(Right::kServer, kVote, Unscoped(grant, message))
    case Message::kAnnouncement:
      RW_RULE(Right::kServer, {}, Unscoped(grant, message))
    case Message::kInventory:
      RW_RULE(Right::kServer, kInventory, Unscoped(grant, message))
    case Message::kLosses:
      RW_RULE(Right::kServer, kLosses, Unscoped(grant, message))
    case Message::kUses:
      RW_RULE(Right::kServer, kUses, Unscoped(grant, message))
    case Message::kQuotaUses:
      RW_RULE(Right::kServer, kQuotaUses, Unscoped(grant, message))
    case Message::kResponse:
      RW_RULE(Right::kServer, kResponse, Unscoped(grant, message))
    case Message::kIdentify:
      RW_RULE(Right::kServer, {}, Unscoped(grant, message))
    case Message::kWillKeep:
      RW_RULE(Right::kServer, kWillKeep, Unscoped(grant, message))
    case Message::kSync:
      RW_RULE(Right::kServer, kSync, Unscoped(grant, message))

    // These go only from a server to a dialer, which has checked the server's proof.
    case Message::kSlabs:
    case Message::kPlacements:
    case Message::kListing:
    case Message::kMap:
    case Message::kDescription:
    case Message::kServerRoll:
    case Message::kMetaHeartbeat:
    case Message::kPoll:
    case Message::kRenewal:
    case Message::kTrim:
    case Message::kOrder:
    case Message::kChanges:
    case Message::BODY_NOT_SET:
      break;
  }
  return nullptr;
}

Status Denial(Message::BodyCase type) {
  if (type == Message::kQuotaCall)
    return {Code::kDenied, "the token must name that namespace, and needs `--allow admin` to set its quota"};
  if (type == Message::kObjectCall)
    return {Code::kDenied, "the token must name that namespace, and needs `--allow write` to pin"};
  if (type == Message::kResize) return {Code::kDenied, "a resize needs a token from `--allow admin '*'`"};
  if (type == Message::kRollCall)
    return {Code::kDenied, "a recovery needs the secret, or a token from `--allow admin '*'`"};
  const Rule* rule = RuleFor(type);
  const Right right = rule != nullptr ? rule->right : Right::kServer;
  return {Code::kDenied, std::string("the token does not allow its holder to ") +
                             (right <= Right::kRead    ? "read in that namespace"
                              : right == Right::kWrite ? "write in that namespace"
                              : right == Right::kAdmin ? "drain a node or forget a process"
                                                       : "act as a node or a meta server")};
}

}  // namespace rangewell::wire
