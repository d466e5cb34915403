// A put from a device's memory. The bytes are copied to the ring at the speed of the bus, the application is
// told that it may reuse its memory, and an ordinary put then sends them. The ring holds the whole object,
// because a put that loses a node has to send all of it again.
#pragma once

#include "client/dated_puts.h"
#include "device/cursors.h"
#include "device/transfer.h"

namespace rangewell::device {

class StreamedPut final : public Transfer {
 public:
  // `data` is on the device. `on_copied` runs when it is no longer needed, unless the put fails before that.
  StreamedPut(Path& path, Options transfer_options, std::string key, std::vector<Buffer> data,
              PutOptions options, client::AsOf as_of, std::function<void()> on_copied,
              Client::Done<Result<bool>> done);

  bool Advance(bool may_take_slots) override;
  void End() override;

 private:
  bool has_work() const override { return !outcome_; }

  bool TakeMemory(bool may_take_slots);
  void CopyMore();
  void Send();

  const std::string key_;
  const uint64_t size_;
  const size_t chunk_count_;
  BufferCursor data_;
  PutOptions options_;
  const client::AsOf as_of_;
  const std::function<void()> on_copied_;
  const Client::Done<Result<bool>> done_;

  std::vector<ConstBuffer> chunks_;       // In slots, or in `overflow_`.
  std::unique_ptr<HostMemory> overflow_;  // For an object that is larger than the ring. It is not pinned.
  size_t chunks_started_ = 0;
  size_t chunks_copied_ = 0;
  bool sending_ = false;
  std::optional<Result<bool>> outcome_;
};

}  // namespace rangewell::device
