#include "device/streamed_read.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace rangewell::device {
namespace {

// A view takes a few milliseconds and crosses no link. It cannot turn to another replica as a read does, so a
// node that has stalled gets only this long.
constexpr Duration kViewTimeout = 100ms;

using Answers = std::vector<Result<ObjectInfo>>;

}  // namespace

StreamedRead::StreamedRead(Path& path, Options transfer_options, NodeMemory& node_memory,
                           std::vector<ObjectRead> objects, ReadOptions options,
                           Client::Done<ReadOutcome> done)
    : Transfer(path, std::move(transfer_options)),
      node_memory_(node_memory),
      options_(std::move(options)),
      done_(std::move(done)) {
  for (ObjectRead& read : objects) {
    const Result<uint64_t> size = TotalLength(read.ranges);
    if (!size.ok()) {
      Fail(size.status());
    } else if (const uint64_t room = TotalSize(read.into); room < *size) {
      Fail({Code::kInvalid,
            fmt::format("the ranges come to {} bytes, but the destination holds {}", *size, room)});
    }
    if (!failure().ok()) return;
    auto choice = std::make_shared<Choice>(Choice{read.version, read.version.has_value()});
    objects_.push_back({std::move(read.key), std::move(choice), *size, RangeCursor(std::move(read.ranges)),
                        BufferCursor(std::move(read.into))});
    for (size_t number = 0; number < ChunkCount(objects_.back()); ++number) {
      chunks_.push_back({objects_.size() - 1, number});
    }
  }
  if (!options_.on_progress) return;
  std::ranges::stable_sort(chunks_, {}, [this](const Chunk& chunk) {
    return static_cast<double>(chunk.number) / static_cast<double>(objects_[chunk.object].size + 1);
  });
}

// A read of no bytes still has a chunk, which finds out whether the object exists.
size_t StreamedRead::ChunkCount(const Object& object) const {
  return std::max<size_t>(
      1, (object.size + transfer_options().chunk_bytes - 1) / transfer_options().chunk_bytes);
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
  while (versions_ == Versions::kKnown && failure().ok() && next_ < chunks_.size() && in_window_ < window) {
    if (wanted(chunks_[next_])) {
      // Reads that wait for a silent node may have all of the ring. So each can have one chunk outside it.
      const bool in_ring = may_take_slots && path().ring().free_slots() > 0;
      if (!in_ring && in_window_ > 0) return false;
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
  chunk.size = std::min<uint64_t>(transfer_options().chunk_bytes,
                                  object.size - chunk.number * transfer_options().chunk_bytes);
  chunk.ranges = object.ranges.Next(chunk.size);
  chunk.into = object.into.Next(chunk.size);
  if (!in_ring) chunk.own_slot.reset(new std::byte[chunk.size]);
  chunk.slot = in_ring ? path().ring().Take() : chunk.own_slot.get();
  ++in_window_;
  // A view passes over empty ranges, where a read checks that they lie within the object.
  const bool viewable = std::ranges::all_of(chunk.ranges, &Range::length);
  object.try_views&& viewable&& node_memory_.worth_trying() ? OpenView(*client, chunk) : ReadIntoSlot(chunk);
}

// Whatever a view fails for, a read can recover from it or has the last word on it.
void StreamedRead::OpenView(Client& client, Chunk& chunk) {
  Object& object = objects_[chunk.object];
  chunk.version = object.choice->version;
  const ViewOptions options{std::min(time_left(), kViewTimeout), chunk.version, options_.accept_expired,
                            options_.fail_fast};
  auto opened = Expect<Result<View>>([this, &chunk, &object](Result<View> view) {
    if (view.ok()) {
      for (const View::Span& span : view->spans) chunk.source.push_back(span.bytes);
      chunk.view = node_memory_.Use(std::move(*view));
    }
    if (chunk.view) return Verified(chunk);
    // If the memory is only not registered yet, later chunks go on asking, so that all of it soon is.
    if (!view.ok()) object.try_views = false;
    ReadIntoSlot(chunk);
  });
  client.OpenViewAsync(object.key, chunk.ranges, options, std::move(opened));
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
  client->ReadAsync({{object.key, chunk.ranges, {slot}, chunk.version}}, std::move(options), std::move(read));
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
  Copy(Pair(chunk.source, chunk.into), [this, &chunk](bool copied) {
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
  options_.on_progress(
      chunk.object, std::min<uint64_t>(object.size, object.chunks_landed * transfer_options().chunk_bytes));
}

void StreamedRead::Retire(Chunk& chunk) {
  if (!chunk.own_slot) path().ring().GiveBack(chunk.slot);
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
