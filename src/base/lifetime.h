#pragma once

#include <memory>
#include <utility>

#include "base/recycling.h"

namespace rangewell {

// A member that lets callbacks outlive the object that made them. For use on one loop.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Expires when the owner is destroyed.
  std::weak_ptr<void> Watch() const { return token_; }

  // Returns `callback`, changed to do nothing once the owner is gone.
  template <typename F>
  auto Guard(F callback) const {
    return [alive = Watch(), callback = std::move(callback)](auto&&... args) mutable -> void {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  // Treats the callbacks guarded so far as if the owner were gone.
  void Renew() { token_ = MakeRecycled<char>(); }

 private:
  std::shared_ptr<void> token_ = MakeRecycled<char>();
};

}  // namespace rangewell
