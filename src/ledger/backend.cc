#include "ledger/backend.h"

#include <array>
#include <map>
#include <utility>

namespace rangewell::ledger {
namespace {

class LoopLedger final : public Ledger {
 public:
  LoopLedger(io::Loop& loop, std::unique_ptr<Backend> backend) : loop_(loop), backend_(std::move(backend)) {}

  void Apply(Transaction transaction, Duration timeout, std::function<void(Commit)> done) override {
    if (auto answer = Admit(transaction.urgent, timeout, std::move(done))) {
      backend_->Apply(std::move(transaction), std::chrono::steady_clock::now() + timeout, std::move(answer));
    }
  }

  void Read(Scan scan, Duration timeout, std::function<void(std::optional<Page>)> done) override {
    if (auto answer = Admit(scan.urgent, backend_->CallsFor(scan) * timeout, std::move(done))) {
      backend_->Read(std::move(scan), std::chrono::steady_clock::now() + timeout, std::move(answer));
    }
  }

  Space space() const override { return backend_->space(); }

 private:
  // The timeouts of the unfinished calls. Whoever erases an entry runs that call's `done`.
  using Calls = std::map<uint64_t, std::unique_ptr<io::Timer>>;

  // Returns what the backend should call from its thread, or nothing if there are too many calls. A
  // default-constructed Answer means "no answer".
  template <typename Answer>
  std::function<void(Answer)> Admit(bool urgent, Duration timeout, std::function<void(Answer)> done) {
    const std::shared_ptr<Calls>& calls = calls_[urgent];
    const bool admitted = calls->size() < kMaxCallsInFlight;
    const uint64_t id = next_id_++;

    // The timer owns `done`, so that whatever it captured is destroyed on the loop.
    auto owned = std::make_shared<std::function<void(Answer)>>(std::move(done));
    auto finish = [id, calls = std::weak_ptr(calls), done = std::weak_ptr(owned)](Answer answer) {
      auto callback = done.lock();
      auto unfinished = calls.lock();
      if (!callback || !unfinished || unfinished->erase(id) == 0) return;
      unfinished.reset();
      (*callback)(std::move(answer));
    };
    auto& timer = (*calls)[id] = loop_.NewTimer();
    timer->Set(loop_.Now() + (admitted ? timeout : 0s), [owned, finish] {
      // Finishing destroys the timer that holds this closure.
      auto survivor = finish;  // NOLINT(performance-unnecessary-copy-initialization)
      survivor(Answer{});
    });
    if (!admitted) return nullptr;
    return [&loop = loop_, finish](Answer answer) {
      loop.Post([finish, answer = std::move(answer)]() mutable { finish(std::move(answer)); });
    };
  }

  io::Loop& loop_;
  uint64_t next_id_ = 0;
  std::array<std::shared_ptr<Calls>, 2> calls_{std::make_shared<Calls>(), std::make_shared<Calls>()};
  std::unique_ptr<Backend> backend_;
};

}  // namespace

std::unique_ptr<Ledger> BindToLoop(io::Loop& loop, std::unique_ptr<Backend> backend) {
  return std::make_unique<LoopLedger>(loop, std::move(backend));
}

}  // namespace rangewell::ledger
