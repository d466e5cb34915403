// Random faults. Each undoes itself after a while.
#pragma once

#include <vector>

#include "simulation.h"

namespace rangewell::sim {

class Faults {
 public:
  // Picks a few kinds for the whole run, since a run with all of them seldom gets deep into any.
  explicit Faults(Simulation& simulation);

  void Strike();

  int struck() const { return struck_; }
  bool over() const { return under_way_ == 0; }

 private:
  using Kind = void (Faults::*)();

  void CrashNode();
  void CrashMeta();
  void CrashAllMetas();
  void CrashClient();
  void PauseServer();
  void PauseClient();
  void Isolate();
  void CutLink();
  void CutNodeFromMetas();
  void CutMetaFromServers();
  void CutAroundKey();
  void TakeOverAroundKey();
  void Delay();
  void SickenLink();
  void StarveNode();
  void ResetConnections();
  void DamageReplica();
  void DamageTransfers();
  void UpsetLedger();
  void StopLedger();
  void WipeLedger();
  void RestoreLedger();
  void JoinOrLeave();
  void DrainNode();

  void Crash(Program& program, Duration length);
  void Restart(Program& meta);  // Cleanly.
  void Pause(Program& program);
  void Obstruct(const Program& from, const Program* to, Duration length, Duration delay = kForever);
  void Later(Duration length, Scheduler::Event undo);
  Duration Length();
  Program& Server();
  Program& Anyone();

  Simulation& simulation_;
  Dice& dice_;
  std::vector<Kind> kinds_;
  Program ledger_;  // Stands for the ledger where obstacles are placed.
  int ledger_upsets_ = 0;
  int struck_ = 0;
  int under_way_ = 0;
};

}  // namespace rangewell::sim
