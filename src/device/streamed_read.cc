#include "device/streamed_read.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

namespace rangewell::device {
namespace {

// A view takes a few milliseconds and crosses no link. It cannot turn to another replica as a read does, so a
// node that has stalled gets only this long.
constexpr Duration kViewTimeout = 100ms;

using Answers = std::vector<Result<ObjectInfo>>;

Status DeliverToHost(std::span<const ConstBuffer> source, Coding coding, std::span<const Buffer> into) {
  if (coding.plain()) {
    for (const Piece& piece : Pair(source, into)) std::memcpy(piece.device, piece.host, piece.size);
  } else if (!Decode(source, coding, into)) {
    return {Code::kUnavailable, "an object is marked as coded, but does not decode: remove it"};
  }
  return {};
}

Status DeliverToDevice(std::span<const ConstBuffer> source, Coding coding, std::span<const Buffer> into,
                       Stream& stream) {
  if (coding.plain()) return stream.Copy(Pair(source, into));
  thread_local std::vector<std::byte> decoded;
  decoded.resize(TotalSize(into));
  const Status status = DeliverToHost(source, coding, std::array{Buffer(decoded)});
  return status.ok() ? stream.Copy(Pair(std::array{ConstBuffer(decoded)}, into)) : status;
}

}  // namespace

StreamedRead::StreamedRead(Path& path, Options transfer_options, NodeMemory& node_memory,
                           std::vector<ObjectRead> objects, const std::vector<Coding>& codings,
                           ReadOptions options, Client::Done<ReadOutcome> done)
    : Transfer(path, std::move(transfer_options)),
      node_memory_(node_memory),
      options_(std::move(options)),
      done_(std::move(done)) {
  for (size_t i = 0; i < objects.size(); ++i) {
    Fail(Add(std::move(objects[i]), i < codings.size() ? codings[i] : Coding{}));
    if (!failure().ok()) return;
  }
  if (chunks_.size() == 1) objects_[0].choice->settled = true;  // Any version will do, with no stat.
  if (!options_.on_progress) return;
  std::ranges::stable_sort(chunks_, {}, [this](const Chunk& chunk) {
    return static_cast<double>(chunk.number) / static_cast<double>(objects_[chunk.object].size + 1);
  });
}

Status StreamedRead::Add(ObjectRead read, Coding coding) {
  const Result<uint64_t> size = TotalLength(read.ranges);
  if (!size.ok()) return size.status();
  if (coding.plain()) coding = {};
  const uint64_t chunk_bytes = sizes().chunk_bytes;
  if (!coding.valid() || coding.page_bytes > chunk_bytes || *size % coding.slot_bytes != 0 ||
      *size > INT64_MAX) {
    return {Code::kInvalid, fmt::format("{} bytes cannot be read as slots of {} for pages of {}", *size,
                                        coding.slot_bytes, coding.page_bytes)};
  }
  if (const uint64_t room = TotalSize(read.into); room < coding.DecodedBytes(*size)) {
    return {Code::kInvalid, fmt::format("the ranges come to {} bytes, but the destination holds {}",
                                        coding.DecodedBytes(*size), room)};
  }
  auto choice = std::make_shared<Choice>(Choice{read.version, read.version.has_value()});
  objects_.push_back({std::move(read.key), std::move(choice), coding, *size, coding.StoredBytes(chunk_bytes),
                      RangeCursor(std::move(read.ranges)), BufferCursor(std::move(read.into))});
  for (size_t number = 0; number < ChunkCount(objects_.back()); ++number) {
    const uint64_t most = objects_.back().chunk_bytes;
    chunks_.push_back({objects_.size() - 1, number, std::min(most, *size - number * most)});
  }
  return {};
}

// A read of no bytes still has a chunk, which finds out whether the object exists.
size_t StreamedRead::ChunkCount(const Object& object) {
  return std::max<size_t>(1, (object.size + object.chunk_bytes - 1) / object.chunk_bytes);
}

bool StreamedRead::Advance(bool may_take_slots) {
  if (versions_ == Versions::kUnknown && failure().ok()) FindVersions();
  while (!verified_.empty() && (may_copy() || !wanted(*verified_.front()))) {
    Chunk& chunk = *verified_.front();
    verified_.pop_front();
    wanted(chunk) ? CopyToDevice(chunk) : Retire(chunk);
  }
  // One read never has the whole ring, so that another gets on while it waits for a node or for the model.
  const size_t window = (path().ring().slots() + 1) / 2;
  while (versions_ == Versions::kKnown && failure().ok() && next_ < chunks_.size() && in_window_ < window &&
         window_bytes_ < sizes().window_bytes) {
    if (wanted(chunks_[next_])) {
      // Reads that wait for a silent node may have all of the ring. So each can have one chunk outside it.
      const bool small = IsSmall(chunks_[next_]);
      const bool in_ring = !small && may_take_slots && path().ring().free_slots() > 0;
      if (!small && !in_ring && in_window_ > 0) return false;
      Request(chunks_[next_], in_ring);
    }
    ++next_;
  }
  return true;
}

// Every chunk must name the same version, or a key that is written again meanwhile would give a mixture.
void StreamedRead::FindVersions() {
  std::map<std::string_view, std::shared_ptr<Choice>> named;
  for (const Object& object : objects_) {
    if (object.choice->settled) named.emplace(object.key, object.choice);
  }
  std::vector<std::vector<size_t>> unnamed;  // For each key, since one may be read more than once.
  std::vector<std::string> keys;
  std::map<std::string_view, size_t> places;
  for (size_t index = 0; index < objects_.size(); ++index) {
    Object& object = objects_[index];
    if (object.choice->settled) continue;
    if (const auto other = named.find(object.key); other != named.end()) {
      object.choice = other->second;
      continue;
    }
    const auto [place, is_new] = places.try_emplace(object.key, keys.size());
    if (is_new) keys.push_back(object.key), unnamed.emplace_back();
    unnamed[place->second].push_back(index);
    object.choice = objects_[unnamed[place->second].front()].choice;
  }
  versions_ = keys.empty() ? Versions::kKnown : Versions::kAsked;
  const std::shared_ptr<Client> client = keys.empty() ? nullptr : LockClient();
  if (!client) return;
  const StatOptions options{
      .timeout = time_left(), .accept_expired = options_.accept_expired, .fail_fast = options_.fail_fast};
  client->StatAsync(std::move(keys), options, Expect<Answers>([this, unnamed](const Answers& answers) {
                      for (size_t i = 0; i < answers.size(); ++i) {
                        for (const size_t index : unnamed[i]) {
                          if (answers[i].ok()) {
                            objects_[index].choice->version = answers[i]->version;
                          } else {
                            ObjectFailed(index, answers[i].status());
                          }
                        }
                      }
                      versions_ = Versions::kKnown;
                    }));
}

void StreamedRead::Request(Chunk& chunk, bool in_ring) {
  const std::shared_ptr<Client> client = LockClient();
  if (!client) return;
  Object& object = objects_[chunk.object];
  chunk.ranges = object.ranges.Next(chunk.size);
  chunk.into = object.into.Next(object.coding.DecodedBytes(chunk.size));
  if (!in_ring) chunk.own_slot.reset(new std::byte[chunk.size]);
  chunk.slot = in_ring ? path().ring().Take() : chunk.own_slot.get();
  ++in_window_;
  window_bytes_ += chunk.size;
  // A view passes over empty ranges, where a read checks that they lie within the object.
  const bool viewable = std::ranges::all_of(chunk.ranges, &Range::length) && !IsSmall(chunk);
  object.try_views&& viewable&& node_memory_.worth_trying() ? OpenView(*client, chunk) : ReadIntoSlot(chunk);
}

// Whatever a view fails for, a read can recover from it or has the last word on it.
void StreamedRead::OpenView(Client& client, Chunk& chunk) {
  Object& object = objects_[chunk.object];
  chunk.version = object.choice->version;
  const ViewOptions options{std::min(time_left(), kViewTimeout), chunk.version, options_.accept_expired,
                            options_.fail_fast};
  auto opened = Expect<Result<View>>([this, &chunk, &object](Result<View> view) {
    if (view.ok() && sizes().into_host) return Verified(chunk);
    const bool usable = view.ok() && node_memory_.HasRoomFor(*view);
    if (usable) chunk.view = node_memory_.Use(std::move(*view));
    if (chunk.view) return Verified(chunk);
    // If the memory is only not registered yet, later chunks go on asking, so that all of it soon is.
    if (!usable) object.try_views = false;
    if (view.status().code() == Code::kTimeout && time_left() > 0s) node_memory_.NodeStalled();
    ReadIntoSlot(chunk);
  });
  client.OpenViewAsync(object.key, chunk.ranges, options,
                       [this, &chunk, opened = std::move(opened)](Result<View> view) {
                         if (view.ok()) {
                           for (const View::Span& span : view->spans) chunk.source.push_back(span.bytes);
                           Arrived(chunk);
                         }
                         opened(std::move(view));
                       });
}

void StreamedRead::ReadIntoSlot(Chunk& chunk) {
  const std::shared_ptr<Client> client = wanted(chunk) ? LockClient() : nullptr;
  if (!client) return Retire(chunk);
  const Object& object = objects_[chunk.object];
  const Buffer slot(chunk.slot, chunk.size);
  chunk.version = object.choice->version;
  chunk.source = {slot};
  chunk.view = nullptr;
  ReadOptions options = options_;
  options.timeout = time_left();
  options.on_progress = nullptr;
  auto read = Expect<Status>([this, &chunk](Status status) {
    if (status.ok()) return Verified(chunk);
    // A range past the end may be so only for the version that has gone.
    const bool may_be_replaced = status.code() == Code::kMiss || status.code() == Code::kInvalid;
    if (may_be_replaced && !objects_[chunk.object].choice->settled)
      return ChooseAgain(chunk, std::move(status));
    NotRead(chunk, std::move(status));
  });
  client->ReadAsync({{object.key, chunk.ranges, {slot}, chunk.version}}, std::move(options),
                    [this, &chunk, read = std::move(read)](Status status) {
                      if (status.ok()) Arrived(chunk);
                      read(std::move(status));
                    });
}

// This alone runs on the client's thread, in whose cache the bytes still are. They are verified, but may be
// of a version that turns out not to be the chosen one. Then they are replaced before the chunk has landed.
void StreamedRead::Arrived(Chunk& chunk) const {
  if (sizes().into_host)
    chunk.delivery = DeliverToHost(chunk.source, objects_[chunk.object].coding, chunk.into);
}

void StreamedRead::Verified(Chunk& chunk) {
  if (outdated(chunk)) return ReadIntoSlot(chunk);
  objects_[chunk.object].choice->settled = true;
  verified_.push_back(&chunk);
}

void StreamedRead::ChooseAgain(Chunk& chunk, Status why) {
  const std::shared_ptr<Client> client = wanted(chunk) ? LockClient() : nullptr;
  if (!client) return Retire(chunk);
  auto answered = Expect<Answers>([this, &chunk, why = std::move(why)](const Answers& answers) {
    if (!answers[0].ok()) return NotRead(chunk, answers[0].status());
    Choice& choice = *objects_[chunk.object].choice;
    if (!choice.settled && !outdated(chunk)) choice.version = answers[0]->version;
    NotRead(chunk, why);
  });
  client->StatAsync({objects_[chunk.object].key}, {.timeout = time_left(), .fail_fast = options_.fail_fast},
                    std::move(answered));
}

void StreamedRead::NotRead(Chunk& chunk, Status why) {
  if (outdated(chunk)) return ReadIntoSlot(chunk);
  ObjectFailed(chunk.object, std::move(why));
  Retire(chunk);
}

void StreamedRead::CopyToDevice(Chunk& chunk) {
  if (sizes().into_host) {
    chunk.delivery.ok() ? Landed(chunk) : ObjectFailed(chunk.object, chunk.delivery);
    return Retire(chunk);
  }
  auto copy = std::bind_front(DeliverToDevice, chunk.source, objects_[chunk.object].coding, chunk.into);
  Copy(std::move(copy), [this, &chunk](bool copied) {
    if (copied) Landed(chunk);
    Retire(chunk);
  });
}

void StreamedRead::Landed(const Chunk& chunk) {
  (chunk.view ? transfer_options().copied->from_node : transfer_options().copied->from_ring) += chunk.size;
  Object& object = objects_[chunk.object];
  object.landed_early.insert(chunk.number);
  if (chunk.number != object.chunks_landed) return;
  while (object.landed_early.erase(object.chunks_landed) != 0) ++object.chunks_landed;
  if (!options_.on_progress) return;
  options_.on_progress(chunk.object, object.coding.DecodedBytes(
                                         std::min(object.size, object.chunks_landed * object.chunk_bytes)));
}

void StreamedRead::Retire(Chunk& chunk) {
  if (!chunk.own_slot) path().ring().GiveBack(chunk.slot);
  window_bytes_ -= chunk.size;
  chunk = {chunk.object, chunk.number};  // This releases its view.
  --in_window_;
}

void StreamedRead::ObjectFailed(size_t object, Status why) {
  if (object >= first_failed_) return;
  first_failed_ = object;
  object_failure_ = std::move(why);
}

void StreamedRead::End() {
  for (Chunk* chunk : verified_) Retire(*chunk);
  const auto incomplete = std::ranges::find_if(
      objects_, [this](const Object& object) { return object.chunks_landed < ChunkCount(object); });
  done_({object_failure_.ok() ? failure() : object_failure_,
         static_cast<size_t>(incomplete - objects_.begin())});
}

}  // namespace rangewell::device
