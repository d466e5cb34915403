// Reads into, and puts from, the memory of one device, through a fixed amount of pinned host memory. It is
// built on the public Client, and all clients in a process share it. Its threads never run Python code, so an
// engine's own thread is not held up. docs/gpu.md describes it for users.
#pragma once

#include "client/dated_puts.h"
#include "device/streamed_read.h"
#include "io/loop_threads.h"

namespace rangewell::device {

class Pipeline {
 public:
  // Allocates and pins everything, which takes a while. The pipeline lasts as long as the process.
  static Result<Pipeline*> Start(std::unique_ptr<Device> device, Sizes sizes);

  // One for reads alone, into host memory. They gain by it only if they have coded objects.
  static Result<Pipeline*> StartDecoder();

  Device& device() const { return *device_; }
  size_t pinned_bytes() const { return sizes_.chunk_bytes * (sizes_.read_slots + sizes_.put_slots); }
  const CopiedBytes& copied() const { return copied_; }
  uint64_t refused_registrations() const { return node_memory_.refusals(); }

  // These are like the Client's calls, but the buffers are on the device. They touch none of them until
  // `after` is done, and when they report progress or their end, the copies in question have finished.
  // An object with one of `codings` has whole slots as its ranges, and its buffers get their pages.
  void ReadAsync(std::weak_ptr<Client> client, std::shared_ptr<Event> after, std::vector<ObjectRead> objects,
                 const std::vector<Coding>& codings, ReadOptions options, Client::Done<ReadOutcome> done);
  void PutAsync(std::weak_ptr<Client> client, std::shared_ptr<Event> after, std::string key,
                const std::vector<ConstBuffer>& data, PutOptions options, client::AsOf as_of,
                std::function<void()> on_copied, Client::Done<Result<bool>> done);

 private:
  Pipeline(std::unique_ptr<Device> device, Sizes sizes) : device_(std::move(device)), sizes_(sizes) {}

  Result<std::unique_ptr<Path>> NewPath(Direction direction, size_t slots, int stream_count);
  Transfer::Options OptionsFor(std::weak_ptr<Client> client, std::shared_ptr<Event> after, Duration timeout);
  void Launch(Path& path, std::unique_ptr<Transfer> transfer);

  const std::unique_ptr<Device> device_;
  const Sizes sizes_;
  CopiedBytes copied_;
  io::LoopThreads threads_{2, "device"};
  io::Loop& loop_ = *threads_.loops()[0];
  NodeMemory node_memory_{*device_, loop_, *threads_.loops()[1], sizes_.registered_bytes};
  std::unique_ptr<Path> reads_;
  std::unique_ptr<Path> puts_;
};

}  // namespace rangewell::device
