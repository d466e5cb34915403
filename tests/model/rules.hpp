// The rules that a run can leave out. Each should then have a counterexample.
#pragma once
// clang-format off

// Under a sound ledger.
#define SOUND_RULES(X) \
  X(Confirmed) X(PeerAfterLapse) X(GuardedLog) X(EpochFence) X(Veto) X(HearEveryone) X(NodeLease) \
  X(LeaseFromSend) X(DropsBeforeLease) X(WaitOutLease) X(RosterFirst) X(AwaitRoster) X(RemoveTombstone) \
  X(PutTombstone) X(BlindTombstone) X(PresumeAbort) X(TombstoneCommits) X(AckAfterAll) X(NoteCopy) \
  X(CancelCopy) X(TrimRaisesBase) X(TrimRaisesFloor) X(LeasedNodeKept) X(NodeJudgesBase) \
  X(AnswerMatchesOrder) X(MirrorFirst) X(StandbyInLog) X(StandbyCaughtUp) X(SilenceFromPeering) \
  X(MinorityYields) X(PollRenews) X(StandbyPolls) X(KeepHeardNodes) X(PollQuorum) X(PollAfterHeartbeat) \
  X(VoteMatchesPoll) X(RenewOwnView) X(ViewAfterDrops) X(CloseView) X(CloseQuorum) X(BothServers) \
  X(OnlyNamedServers) X(ViewsRise) X(WaitOutRenewal) X(OutageLimit) X(CloseByTime) X(CloseByServers) \
  X(ViewBeforeLease) X(ViewOutlivesLeases) X(NoWaitForAbsent) X(OnlyOverflow) X(TrimSparesMembers) \
  X(KeepDisk) X(AwayHoldBack) X(DiskCheckpoint) X(DiskBase) X(NoteDrop) X(NotesStartOver) \
  X(HeirAfterMirror) X(SyncBeforeLabel) X(HeirAwaitsLoad) X(NameDrives) X(LeaseBeforeInventory) \
  X(EarlyOnlyIfLeased) X(ResetStrangers) X(ForgetRaisesFloor) X(ForgetSparesAdmitted) X(ForgottenStayOut) \
  X(AdmitByDraft) X(ForgetToLastSync) X(TakePartEarly) X(TakePartIfKnown) X(TakePartIfLeased) \
  X(ItemsInOrder) X(ListedStays) X(AwaitEarlyDrops) X(LeaveOutStuck) X(TrialIgnored) \
  X(StuckGetsTombstones) X(CopyAfterMirror) X(SkipGather) X(SkipOnlyIfFed) X(SkipOnlyIfAll) X(RelaysLapse) \
  X(AwaitRelays) X(AwaitRelayDrops) X(ClearLogsFirst) X(ClearAwaitsUnknown) X(ClearLogsAgain) \
  X(TrimByLogged) X(AwaitEndedDrops) X(ForgetAwaitsSleepers) X(ForgetAwaitsMembers) X(FloorToEpoch) \
  X(AwaitLoad)

// For runs.inc.
#define RUN_RULES(X) \
  X(NewRunProvesNothing) X(SeatsCloseNothing) X(ReplacedStay) X(ResignEndsLease) X(ResignEndsView) \
  X(ResignUntilBack)

// For halting.inc.
#define HALT_RULES(X) \
  X(Identity) X(Checksum) X(Witness) X(OneWitness) X(MemberWitnesses) X(CheckMarks) X(CheckLateMarks) \
  X(MatchHistory) X(FloorInContains) X(MarkInLabel) X(ServersRemember) X(LaterNodeHalts) X(GenerationIds) \
  X(EarlierHaltsNothing) X(HaltInMap) X(HaltedPolls) X(ForgetOldViews) X(EarlierStayOut) X(NamelessView) \
  X(CheckpointAtStart) X(AwaitUnnamedDrives) X(ExactState) X(KeptIsNotJudged) X(KeptIsUnknown)

// For recover.inc.
#define RECOVER_RULES(X) \
  X(OnlyIfHalted) X(LookFirst) X(RereadBeforeFence) X(ClaimBeforeFence) X(EveryServer) X(Fence) \
  X(RollAfterFence) X(GuardedMap) X(NumberAboveAll) X(NeedsProof) X(LeaseProves) X(OneHistory) \
  X(ForgottenIsApart) X(EveryMember) X(ViewBefore) X(Confirmation) X(NoNewRuns) X(NoOtherGenerations) \
  X(AboveFloor) X(NoProofForDrives) X(LatecomersOfThatRoll) X(AsksWhoWasUp)

// What the checker assumes or excuses. Leaving one out shows a case that the design does not win.
#define LIMITS(X) \
  X(OldLedgerIsGone) X(ExcuseStuck) X(ExcuseRollback) X(ExcuseKeep) X(ExcuseRestarts)

#define RULES(X) \
  SOUND_RULES(X) RUN_RULES(X) HALT_RULES(X) RECOVER_RULES(X) LIMITS(X)
// clang-format on
