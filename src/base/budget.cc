#include "base/budget.h"

#include <utility>

namespace rangewell {

Budget::Reservation& Budget::Reservation::operator=(Reservation&& other) noexcept {
  Release();
  accounts_ = std::move(other.accounts_);
  tenant_ = other.tenant_;
  amount_ = std::exchange(other.amount_, 0);
  return *this;
}

bool Budget::Reservation::Grow(uint64_t amount) {
  if (!accounts_ || amount == 0) return true;
  std::lock_guard lock(accounts_->mutex);
  const auto found = accounts_->held.find(tenant_);
  const uint64_t held = found != accounts_->held.end() ? found->second : 0;
  if (amount > accounts_->free || held + amount > accounts_->free - amount) return false;
  accounts_->held[tenant_] += amount;
  accounts_->free -= amount;
  amount_ += amount;
  return true;
}

void Budget::Reservation::Release() {
  if (amount_ == 0) return;
  std::lock_guard lock(accounts_->mutex);
  accounts_->free += amount_;
  if ((accounts_->held[tenant_] -= std::exchange(amount_, 0)) == 0) accounts_->held.erase(tenant_);
}

}  // namespace rangewell
