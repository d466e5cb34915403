// Divides a limited resource among tenants without knowing how many there are.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

namespace rangewell {

// A tenant may hold only as much as is left free. So one alone gets half, two that both want everything get a
// third each, and there is always some for a newcomer. Network switches share their buffers by this rule
// (Choudhury and Hahne's dynamic thresholds). Safe to use from any thread.
class Budget {
  struct Accounts;

 public:
  explicit Budget(uint64_t total) : accounts_(std::make_shared<Accounts>(total)) {}

  // What one holder has taken for a tenant. It is given back on destruction, and may outlive the Budget.
  class Reservation {
   public:
    Reservation() = default;  // Of no budget, so it is never refused.
    Reservation(const Budget& budget, uint64_t tenant) : accounts_(budget.accounts_), tenant_(tenant) {}
    Reservation(Reservation&& other) noexcept { *this = std::move(other); }
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation() { Release(); }

    // False, and nothing is taken, if the tenant would then have more than its share.
    [[nodiscard]] bool Grow(uint64_t amount);
    void Release();
    uint64_t amount() const { return amount_; }

   private:
    std::shared_ptr<Accounts> accounts_;
    uint64_t tenant_ = 0;
    uint64_t amount_ = 0;
  };

 private:
  struct Accounts {
    explicit Accounts(uint64_t total) : free(total) {}

    std::mutex mutex;
    uint64_t free;
    std::map<uint64_t, uint64_t> held;  // By tenant, for those that hold anything.
  };

  std::shared_ptr<Accounts> accounts_;
};

}  // namespace rangewell
