#pragma once

#include <string>

#include "base/check.h"
#include "io/loop.h"

namespace rangewell::fuzz {

// Gives `bytes`, `step` at a time, and closes. What is written goes to `written`.
class Tape final : public io::SocketStream {
 public:
  Tape(std::string_view bytes, size_t step, std::string& written)
      : bytes_(bytes), step_(step), written_(written) {}

  io::Moved Read(std::span<const iovec> into) override {
    RW_CHECK(into[0].iov_len > 0);
    const size_t count = bytes_.copy(static_cast<char*>(into[0].iov_base), std::min(step_, into[0].iov_len));
    bytes_.remove_prefix(count);
    return {count, count == 0};
  }
  io::Moved Write(std::span<const iovec> from) override {
    const size_t before = written_.size();
    for (const iovec& buffer : from)
      written_.append(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
    return {written_.size() - before};
  }
  void WhenReadable(io::Callback) override {}
  void WhenWritable(io::Callback) override {}
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }

 private:
  std::string_view bytes_;
  size_t step_;
  std::string& written_;
};

}  // namespace rangewell::fuzz
