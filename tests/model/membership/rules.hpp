// The rules that a run can leave out. journal/membership.md has a counterexample for each.
#pragma once

#include <bitset>

// clang-format off
#define RULES(X) \
  X(StayNumbers) X(CarryIfLeased) X(CarryOnlyIfLeased) X(RefuseGivenUpStay) X(SyncBeforeServing) X(NodeJudgesBase) \
  X(PutsNeedLease) \
  X(GrantIfConfirmed) X(GrantIfNamed) X(GrantIfCounted) X(GrantUntilLeaving) X(JoinLoadsViews) X(MarkIfSettled) X(WitnessViews) \
  X(MemberWitnesses) X(Gather) X(GatherEveryMember) X(GatherByVoucher) \
  X(DoubtStopsGrants) X(HaltAfterRead) X(ServersRemember) \
  X(AwaitEveryServer) X(AwaitServersLeases) X(AwaitExpelledLeases) X(CloseView) X(CloseQuorum) X(WaitOutRenewal) \
  X(CloseByServers) X(StrangersDropAll) X(GuardedViews) \
  X(Polls) X(OlderVotesCount) X(LaterVotesDoNot) X(PollQuorum) X(PollIfNamed) X(OutageLimit) X(AskAllWhenShort) \
  X(AwaitMembers) X(OwnersUseCounted) X(Tombstones) X(WitnessTombstones) X(SyncByDraft) \
  X(FloorBeforePassing) X(ForgetRaisesFloor) X(NamelessOnlyIfNew) X(PassedByBase) \
  X(InheritStays) X(InheritCarriedStays) X(AwaitSynced) X(AwaitLatecomers) X(FloorForReturned) X(PassedForReturned) \
  X(WatchersWake) X(WakeIfUngranted) X(RestOnlyIfGranting) \
  X(NamelessView) X(ProofNeedsSync) X(EveryMember) X(AboveFloor) \
  X(InheritViews) X(InheritAbsent) X(VotesByShard) X(ViewsFollowMap) X(LaterOwnersOnly) X(LimitByShard)
// clang-format on

#define X(rule) k##rule,
enum Rule { RULES(X) kRules };
#undef X

inline std::bitset<kRules> left_out;
inline bool On(Rule rule) { return !left_out[rule]; }
