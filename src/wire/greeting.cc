#include "wire/greeting.h"

#include <fmt/format.h>

#include <array>

namespace rangewell::wire {
namespace {

struct Greeting {
  std::array<char, 4> magic{'R', 'N', 'G', 'W'};
  uint32_t version = kProtocolVersion;
};

class GreetingStream final : public io::Stream {
 public:
  explicit GreetingStream(std::unique_ptr<io::Stream> inner) : inner_(std::move(inner)) {}

  io::Moved Read(std::span<const iovec> into) override {
    if (heard_ < sizeof theirs_) {
      iovec rest{reinterpret_cast<char*>(&theirs_) + heard_, sizeof theirs_ - heard_};
      io::Moved moved = inner_->Read({&rest, 1});
      heard_ += moved.bytes;
      if (heard_ < sizeof theirs_) return {.closed = moved.closed};
      CheckTheirs();
    }
    return refusal_.empty() ? inner_->Read(into) : io::Moved{.closed = true};
  }

  io::Moved Write(std::span<const iovec> from) override {
    if (said_ == sizeof ours_) return inner_->Write(from);
    size_t unsaid = sizeof ours_ - said_;
    std::vector<iovec> buffers{{reinterpret_cast<char*>(&ours_) + said_, unsaid}};
    from = from.first(std::min(from.size(), kMaxBuffers - 1));
    buffers.insert(buffers.end(), from.begin(), from.end());
    io::Moved moved = inner_->Write(buffers);
    size_t of_greeting = std::min(moved.bytes, unsaid);
    said_ += of_greeting;
    return {.bytes = moved.bytes - of_greeting, .closed = moved.closed};
  }

  io::Moved Lend(std::span<const iovec> from) override {
    return said_ == sizeof ours_ ? inner_->Lend(from) : Write(from);
  }

  void WhenReadable(io::Callback callback) override { inner_->WhenReadable(std::move(callback)); }
  void WhenWritable(io::Callback callback) override { inner_->WhenWritable(std::move(callback)); }
  void DiscardOnClose() override { inner_->DiscardOnClose(); }
  std::string local_host() const override { return inner_->local_host(); }
  std::string peer_host() const override { return inner_->peer_host(); }
  std::string error() const override { return refusal_.empty() ? inner_->error() : refusal_; }

 private:
  void CheckTheirs() {
    if (theirs_.magic != ours_.magic) {
      refusal_ = "the peer is not a Rangewell process";
    } else if (theirs_.version != ours_.version) {
      refusal_ = fmt::format("the peer speaks protocol version {} and this process {}: upgrade the older one",
                             theirs_.version, ours_.version);
      Write({});  // So that the peer can say the same.
    }
  }

  std::unique_ptr<io::Stream> inner_;
  Greeting ours_;
  Greeting theirs_;
  size_t said_ = 0;
  size_t heard_ = 0;
  std::string refusal_;
};

}  // namespace

std::unique_ptr<io::Stream> Greet(std::unique_ptr<io::Stream> stream) {
  return std::make_unique<GreetingStream>(std::move(stream));
}

}  // namespace rangewell::wire
