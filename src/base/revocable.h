// Permission for other threads to use some memory, which its owner can take back at any moment.
//
// Nobody ever waits. A thread may lose its processor in the middle of a use, and one that waited for it would
// be late with all its other work. So whoever ends the last use reports that the memory is free.
#pragma once

#include <atomic>
#include <cstdint>

namespace rangewell {

class Revocable {
 public:
  // If it is true, the memory may be used until it ends, which should be soon. Uses may overlap and nest.
  class Use {
   public:
    // Null stands for memory that cannot be taken back.
    explicit Use(Revocable* permission) : granted_(permission == nullptr || permission->Acquire()) {
      if (granted_) held_ = permission;
    }
    Use(const Use&) = delete;
    ~Use() { End(); }

    explicit operator bool() const { return granted_; }
    void End() {
      if (held_ != nullptr) held_->Release();
      held_ = nullptr;
    }

   private:
    const bool granted_;
    Revocable* held_ = nullptr;
  };

  // The two halves of a Use, for one that another thread may end.
  bool Acquire() {
    for (uint32_t state = state_; (state & kRevoked) == 0;) {
      if (state_.compare_exchange_weak(state, state + kOneUse)) return true;
    }
    return false;
  }
  void Release() {
    if (state_.fetch_sub(kOneUse) == kRevoked + kOneUse) OnUnused();
  }

  // No use begins after this. It may be called more than once.
  void Revoke() {
    if (state_.fetch_or(kRevoked) == 0) OnUnused();
  }
  bool revoked() const { return (state_ & kRevoked) != 0; }
  bool in_use() const { return state_ >= kOneUse; }

 protected:
  virtual ~Revocable() = default;
  // Runs once: inside Revoke, or else as the last use ends. It may destroy this.
  virtual void OnUnused() = 0;

 private:
  static constexpr uint32_t kRevoked = 1;
  static constexpr uint32_t kOneUse = 2;

  std::atomic<uint32_t> state_ = 0;
};

}  // namespace rangewell
