#include "storage/eviction/spares.h"

namespace rangewell::storage {

void Spares::Make(Replica& replica, const std::string& keeper) {
  const auto [numbered, added] = numbers_.try_emplace(keeper, keepers_.size() + 1);
  if (added) keepers_.emplace_back(keeper);
  SetKeeper(replica, numbered->second);
}

void Spares::Keep(Replica& replica) {
  if (replica.keeper != 0) SetKeeper(replica, 0);
}

void Spares::SetKeeper(Replica& replica, uint32_t keeper) {
  if (replica.keeper != 0) --count_, bytes_ -= replica.size;
  replica.keeper = keeper;
  EndOffer(replica);
  if (replica.keeper != 0) ++count_, bytes_ += replica.size;
}

void Spares::SetLeaving(Replica& spare, bool leaving) {
  if (spare.leaving == leaving) return;
  spare.leaving = leaving;
  const size_t pages = spare.pages, overhead = spare.overhead;
  leaving_pages_ += leaving ? pages : -pages;
  leaving_overhead_ += leaving ? overhead : -overhead;
}

void Spares::EndOffer(Replica& spare) {
  if (spare.offered) questions_.erase(&spare);
  spare.offered = false;
  SetLeaving(spare, false);
  if (!spare.client_pinned) policy_.SetSpare(spare, spare.keeper != 0);
}

Spares::Question& Spares::MoveTo(Questions& list, Replica& spare) {
  spare.offered = true;
  policy_.SetSpare(spare, false);
  Question& question = questions_[&spare];
  question.spare = &spare;
  question.unlink();
  list.push_back(question);
  return question;
}

void Spares::Doubt(Replica& spare) {
  SetLeaving(spare, false);
  MoveTo(KeeperOf(spare).doubted, spare);
}

bool Spares::Offer(Replica& replica, const Arrival& room_for) {
  if (replica.keeper == 0 || replica.offered) return false;
  Keeper& keeper = KeeperOf(replica);
  if (keeper.silent) {
    Doubt(replica);
    return false;
  }
  SetLeaving(replica, true);
  if (keeper.unasked.empty()) on_offer_(keeper.address);
  MoveTo(keeper.unasked, replica).room_for = room_for;
  return true;
}

void Spares::NoteRead(const Replica& replica) {
  if (replica.offered) questions_.at(&replica).room_for.reset();
}

bool Spares::IsOfferedForRepair(const Replica& spare) const {
  const std::optional<Arrival>& room_for = questions_.at(&spare).room_for;
  return room_for && room_for->cause == Arrival::kRepair;
}

std::vector<const Replica*> Spares::Ask(const std::string& keeper, size_t most) {
  Keeper& named = Named(keeper);
  std::vector<const Replica*> spares;
  while (!named.unasked.empty() && spares.size() < most) {
    spares.push_back(named.unasked.front().spare);
    named.asked.splice(named.asked.end(), named.unasked, named.unasked.begin());
  }
  return spares;
}

std::optional<Spares::Asked> Spares::NextAsked(const std::string& keeper) {
  const Questions& asked = Named(keeper).asked;
  if (asked.empty()) return std::nullopt;
  return Asked{*asked.front().spare, asked.front().room_for};
}

void Spares::NoteSilence(const std::string& keeper) {
  Keeper& named = Named(keeper);
  named.silent = true;
  for (const Question& question : named.asked) SetLeaving(*question.spare, false);
  while (!named.unasked.empty()) Doubt(*named.unasked.front().spare);
}

void Spares::VisitLeaving(absl::FunctionRef<void(const Replica&)> visit) const {
  for (const auto& [spare, question] : questions_) {
    if (spare->leaving) visit(*spare);
  }
}

bool Spares::StillDoubts(const std::string& keeper) {
  Keeper& named = Named(keeper);
  if (named.doubted.empty()) named.silent = false;
  return !named.doubted.empty();
}

bool Spares::EndDoubts(const std::string& keeper, size_t most) {
  Keeper& named = Named(keeper);
  named.silent = false;
  for (; most > 0 && !named.doubted.empty(); --most) EndOffer(*named.doubted.front().spare);
  return named.doubted.empty();
}

}  // namespace rangewell::storage
