#include "world/loop.h"

namespace rangewell::sim {
namespace {

class Timer final : public io::Timer {
 public:
  explicit Timer(Process& process) : process_(process) {}
  ~Timer() override { Cancel(); }

  void Set(Time when, io::Callback callback) override {
    Cancel();
    state_->callback = std::move(callback);
    const Duration lateness = process_.scheduler().dice().Between(1us, 50us);
    process_.After(process_.TrueLength(when - process_.Now()) + lateness,
                   [state = state_, setting = state_->setting] {
                     if (state->setting == setting) std::exchange(state->callback, nullptr)();
                   });
  }

  void Cancel() override {
    ++state_->setting;
    std::exchange(state_->callback, nullptr);
  }

  bool pending() const override { return state_->callback != nullptr; }

 private:
  struct State {
    uint64_t setting = 0;
    io::Callback callback;
  };

  Process& process_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace

Loop::~Loop() { DropPosted(); }

void Loop::DropPosted() {
  while (!posted_.empty()) std::exchange(posted_, {});
}

// Each event runs whichever callback is first, so the delays interleave loops without reordering one.
void Loop::Post(io::Callback callback) {
  posted_.push_back(std::move(callback));
  process_.After(process_.scheduler().dice().Magnitude(1us, 100us), [this] {
    const io::Callback first = std::move(posted_.front());
    posted_.pop_front();
    first();
  });
}

std::unique_ptr<io::Timer> Loop::NewTimer() { return std::make_unique<Timer>(process_); }

std::unique_ptr<io::Stream> Loop::Connect(const std::string& address) {
  return network_.Connect(process_, address);
}

Result<std::unique_ptr<io::Listener>> Loop::Listen(const std::string& address, std::vector<io::Loop*> workers,
                                                   AcceptCallback on_accept) {
  return network_.Listen(process_, address, workers.size(), std::move(on_accept));
}

}  // namespace rangewell::sim
