#include "device/pipeline.h"

#include "device/streamed_put.h"

namespace rangewell::device {
namespace {

constexpr int kStreamsToDevice = 4;
constexpr int kStreamsToHost = 3;

}  // namespace

Result<Pipeline*> Pipeline::Start(std::unique_ptr<Device> device, Sizes sizes) {
  if (sizes.chunk_bytes == 0 || sizes.read_slots == 0 || sizes.put_slots == 0) {
    return Status(Code::kInvalid, "a pipeline needs at least one slot of one byte in each direction");
  }
  std::unique_ptr<Pipeline> pipeline(new Pipeline(std::move(device), sizes));
  auto reads = pipeline->NewPath(Direction::kToDevice, sizes.read_slots, kStreamsToDevice);
  if (!reads.ok()) return reads.status();
  auto puts = pipeline->NewPath(Direction::kToHost, sizes.put_slots, kStreamsToHost);
  if (!puts.ok()) return puts.status();
  pipeline->reads_ = std::move(*reads);
  pipeline->puts_ = std::move(*puts);
  pipeline->threads_.Start();
  return pipeline.release();
}

// A chunk is decoded while it is still in the cache, so the slots are small, and a read has few of them.
Result<Pipeline*> Pipeline::StartDecoder() {
  return Start(OpenHostDevice(), {.chunk_bytes = 4 * kMiB,
                                  .read_slots = 128,
                                  .put_slots = 1,
                                  .window_bytes = 12 * kMiB,
                                  .small_chunk_bytes = 256 * kKiB,
                                  .into_host = true});
}

Result<std::unique_ptr<Path>> Pipeline::NewPath(Direction direction, size_t slots, int stream_count) {
  std::vector<std::unique_ptr<Stream>> streams;
  for (int i = 0; i < stream_count && !sizes_.into_host; ++i) {
    auto stream = device_->NewStream(direction, sizes_.chunk_bytes);
    if (!stream.ok()) return stream.status();
    streams.push_back(std::move(*stream));
  }
  auto ring = Ring::Make(*device_, sizes_.chunk_bytes, slots);
  if (!ring.ok()) return ring.status();
  return std::make_unique<Path>(loop_, std::move(*ring), std::move(streams));
}

void Pipeline::ReadAsync(std::weak_ptr<Client> client, std::shared_ptr<Event> after,
                         std::vector<ObjectRead> objects, const std::vector<Coding>& codings,
                         ReadOptions options, Client::Done<ReadOutcome> done) {
  Transfer::Options transfer_options = OptionsFor(std::move(client), std::move(after), options.timeout);
  Launch(*reads_,
         std::make_unique<StreamedRead>(*reads_, std::move(transfer_options), node_memory_,
                                        std::move(objects), codings, std::move(options), std::move(done)));
}

void Pipeline::PutAsync(std::weak_ptr<Client> client, std::shared_ptr<Event> after, std::string key,
                        const std::vector<ConstBuffer>& data, PutOptions options, client::AsOf as_of,
                        std::function<void()> on_copied, Client::Done<Result<bool>> done) {
  std::vector<Buffer> sources;
  sources.reserve(data.size());
  for (const ConstBuffer each : data) sources.emplace_back(const_cast<std::byte*>(each.data()), each.size());
  Transfer::Options transfer_options = OptionsFor(std::move(client), std::move(after), options.timeout);
  Launch(*puts_, std::make_unique<StreamedPut>(*puts_, std::move(transfer_options), std::move(key),
                                               std::move(sources), std::move(options), as_of,
                                               std::move(on_copied), std::move(done)));
}

Transfer::Options Pipeline::OptionsFor(std::weak_ptr<Client> client, std::shared_ptr<Event> after,
                                       Duration timeout) {
  return {std::move(client), std::move(after), loop_.Now() + timeout, sizes_, &copied_};
}

void Pipeline::Launch(Path& path, std::unique_ptr<Transfer> transfer) {
  loop_.Post([&path, launched = transfer.release()] { path.Add(std::unique_ptr<Transfer>(launched)); });
}

}  // namespace rangewell::device
