#include <cstring>

#include "device/device.h"

namespace rangewell::device {
namespace {

class HostStream final : public Stream {
 public:
  explicit HostStream(Direction direction) : direction_(direction) {}

  Status Copy(std::span<const Piece> pieces) override {
    for (const Piece& piece : pieces) {
      if (direction_ == Direction::kToDevice) {
        std::memcpy(piece.device, piece.host, piece.size);
      } else {
        std::memcpy(piece.host, piece.device, piece.size);
      }
    }
    return {};
  }

 private:
  const Direction direction_;
};

// A processor has no queue of work: what the application has started is done.
class PastEvent final : public Event {
 public:
  Result<bool> Done() const override { return true; }
};

class HostDevice final : public Device {
 public:
  Result<std::unique_ptr<Stream>> NewStream(Direction direction, size_t) override {
    return {std::make_unique<HostStream>(direction)};
  }
  Result<std::shared_ptr<Event>> RecordEvent(uintptr_t) override { return {std::make_shared<PastEvent>()}; }
  Status Register(ConstBuffer, bool) override { return {}; }
  void Unregister(ConstBuffer) override {}
};

}  // namespace

std::unique_ptr<Device> OpenHostDevice() { return std::make_unique<HostDevice>(); }

}  // namespace rangewell::device
