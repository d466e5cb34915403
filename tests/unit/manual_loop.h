#pragma once

#include <utility>

#include "io/loop.h"

namespace rangewell {

// For classes that use nothing of a loop but its time and Post.
class ManualLoop final : public io::Loop {
 public:
  Time now{1h};
  std::vector<io::Callback> posted;

  void RunUntilIdle() {
    while (!posted.empty()) {
      for (const io::Callback& callback : std::exchange(posted, {})) callback();
    }
  }

  Time Now() const override { return now; }
  void Post(io::Callback callback) override { posted.push_back(std::move(callback)); }
  uint64_t Random() override { return 0; }
  std::unique_ptr<io::Timer> NewTimer() override { return nullptr; }
  std::unique_ptr<io::Stream> Connect(const std::string&) override { return nullptr; }
  Result<std::unique_ptr<io::Listener>> Listen(const std::string&, std::vector<Loop*>,
                                               AcceptCallback) override {
    return Status(Code::kInvalid, "not a network");
  }
};

}  // namespace rangewell
