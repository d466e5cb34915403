#include "scenarios/chat/chat_engine.h"

#include <cstring>
#include <map>

#include "common/coding.h"
#include "scenarios/chat/chat_trace.h"

namespace rangewell::bench {
namespace {

constexpr double kSaveDeadline = 5;  // Long enough to outlast a takeover.
// The trace is played so fast that a chat's next turn would often overtake a save of one object at a time.
constexpr size_t kPutsAtOnce = 3;

// As in python/rangewell/kv/tree.py.
constexpr size_t kLookAheadAfter = 16;
constexpr size_t kLookAheadGrowth = 4;
constexpr size_t kMaxLookAhead = 1024;

// An object's attributes are the id of its put, which chooses its contents, and then its blocks' ids.
std::vector<uint64_t> Listed(const ObjectInfo& object) {
  std::vector<uint64_t> words(object.attributes.size() / sizeof(uint64_t));
  std::memcpy(words.data(), object.attributes.data(), words.size() * sizeof(uint64_t));
  return words;
}

size_t SharedBlocks(Blocks prompt, Blocks object) {
  return std::ranges::mismatch(prompt, object).in1 - prompt.begin();
}

size_t BlocksIn(const ObjectInfo& object) { return object.attributes.size() / sizeof(uint64_t) - 1; }

Range RangeOf(const ChatPiece& piece) {
  return {0, (piece.stop - piece.start) * kChatPageBytes, BlocksIn(piece.object) * kChatPageBytes,
          kChatLayers};
}

Status Read(Client& client, std::vector<ObjectRead> reads, const std::vector<Coding>& codings,
            ReadOptions options) {
  if (std::ranges::all_of(codings, &Coding::plain)) return client.Read(std::move(reads), std::move(options));
  const auto ended = std::make_shared<std::promise<Status>>();
  std::future<Status> status = ended->get_future();
  ReadCoded(client, std::move(reads), codings, std::move(options),
            [ended](const Status& outcome) { ended->set_value(outcome); });
  return status.get();
}

Duration Timeout(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::max(seconds, 0.001)));
}

}  // namespace

std::vector<size_t> ChatEngine::GuessStarts(Blocks prompt, size_t start) {
  const std::lock_guard lock(mutex_);
  std::vector<size_t> starts;
  while (start < prompt.size()) {
    starts.push_back(start);
    const auto seen = objects_seen_.find(prompt[start]);
    if (seen == objects_seen_.end()) break;
    start += SharedBlocks(prompt.subspan(start), seen->second);
  }
  return starts;
}

// Returns whether the object is news.
bool ChatEngine::Remember(Blocks blocks) {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t>& seen = objects_seen_[blocks.front()];
  if (std::ranges::equal(seen, blocks)) return false;
  seen.assign(blocks.begin(), blocks.end());
  return true;
}

std::vector<ChatPiece> ChatEngine::Match(Blocks prompt, size_t start, ChatCalls& calls) {
  std::vector<ChatPiece> pieces;
  std::map<size_t, std::pair<Result<ObjectInfo>, Interval>> answers;
  size_t new_objects = 0, new_blocks = 0;
  while (start < prompt.size()) {
    if (!answers.contains(start)) {
      std::vector<size_t> starts = GuessStarts(prompt, start);
      const size_t ahead =
          new_objects < kLookAheadAfter ? 0 : std::min(kLookAheadGrowth * new_blocks, kMaxLookAhead);
      for (size_t at = starts.back() + 1, end = std::min(at + ahead, prompt.size()); at < end; ++at)
        starts.push_back(at);
      std::erase_if(starts, [&](size_t at) { return answers.contains(at); });
      std::vector<std::string> keys;
      for (const size_t at : starts) keys.push_back(ChatKey(prompt[at]));
      const double asked = log_.Time();
      auto results =
          client_->StatMany(std::move(keys), {.timeout = Timeout(calls.deadline - asked), .fail_fast = true});
      const Interval call = {asked, log_.Time()};
      for (size_t i = 0; i < starts.size(); ++i) answers.try_emplace(starts[i], std::move(results[i]), call);
      ++calls.round_trips;
    }
    auto& [answer, call] = answers.at(start);
    if (!answer.ok()) {
      calls.unanswered.push_back(log_.AddStat(host_, prompt[start], call, calls.deadline, answer.status()));
      const std::lock_guard lock(mutex_);
      objects_seen_.erase(prompt[start]);
      break;
    }
    const std::vector<uint64_t> listed = Listed(*answer);
    const size_t shared = listed.empty() ? 0 : SharedBlocks(prompt.subspan(start), Blocks(listed).subspan(1));
    if (shared == 0) throw std::runtime_error(ChatKey(prompt[start]) + " has another object's attributes");
    if (Remember(Blocks(listed).subspan(1))) ++new_objects, new_blocks += shared;
    pieces.push_back({start, start + shared, std::move(*answer)});
    start += shared;
  }
  return pieces;
}

double ChatEngine::Load(Blocks prompt, std::vector<ChatPiece>& pieces, ChatCalls& calls) {
  double arrived = log_.Time();
  if (pieces.empty()) return arrived;
  const ChatLog::Memory memory = log_.Borrow(pieces.back().stop * kChatBlockBytes);
  struct Attempt {
    std::vector<ChatLog::ReadObject> objects;
    Interval call;
    Status status;
  };
  std::vector<Attempt> attempts;
  size_t done = 0;
  for (size_t count = pieces.size(); count > 0 && done < pieces.size() && arrived < calls.deadline;) {
    Attempt& attempt = attempts.emplace_back();
    std::vector<ObjectRead> reads;
    std::vector<Coding> codings;
    for (const ChatPiece& piece : std::span(pieces).subspan(done, std::min(count, pieces.size() - done))) {
      const Buffer into = Buffer(*memory).subspan(piece.start * kChatBlockBytes,
                                                  (piece.stop - piece.start) * kChatBlockBytes);
      reads.push_back({ChatKey(prompt[piece.start]), {RangeOf(piece)}, {into}, piece.object.version});
      codings.push_back({kChatPageBytes, piece.object.size / BlocksIn(piece.object) / kChatLayers});
      attempt.objects.push_back(
          {prompt[piece.start], static_cast<OpId>(Listed(piece.object)[0]), RangeOf(piece), into});
    }
    attempt.call.from = log_.Time();
    attempt.status = Read(*client_, std::move(reads), codings,
                          {.timeout = Timeout(calls.deadline - attempt.call.from), .fail_fast = true});
    attempt.call.to = arrived = log_.Time();
    attempt.status.ok() ? done += attempt.objects.size() : count = attempt.objects.size() / 2;
  }
  pieces.resize(done);
  for (const Attempt& attempt : attempts) {
    const OpId read = log_.AddRead(host_, attempt.objects, attempt.call, calls.deadline, attempt.status);
    if (!attempt.status.ok()) calls.unanswered.push_back(read);
  }
  return arrived;
}

void ChatEngine::Save(Blocks prompt, const std::vector<ChatPiece>& pieces) {
  std::vector<std::string> chain;
  for (const ChatPiece& piece : pieces) chain.push_back(ChatKey(prompt[piece.start]));
  for (size_t start = pieces.empty() ? 0 : pieces.back().stop; start < prompt.size();) {
    std::vector<std::future<Result<bool>>> puts;
    for (size_t at = start; at < prompt.size() && puts.size() < kPutsAtOnce; at += kMaxBlocksPerObject)
      puts.push_back(Put(prompt.subspan(at, std::min(prompt.size() - at, kMaxBlocksPerObject))));
    for (const auto& put : puts) put.wait();
    Result<bool> stored = true;
    for (auto& put : puts) {
      stored = put.get();
      if (!stored.ok() || !*stored) break;
      chain.push_back(ChatKey(prompt[start]));
      start += kMaxBlocksPerObject;
    }
    if (!stored.ok()) break;
    if (*stored) continue;
    // Another writer came first, and its object may leave this prompt at any block.
    ChatCalls calls{.deadline = log_.Time() + kSaveDeadline};
    const std::vector<ChatPiece> found = Match(prompt, start, calls);
    if (found.empty()) break;
    for (const ChatPiece& piece : found) chain.push_back(ChatKey(prompt[piece.start]));
    start = found.back().stop;
  }
  if (chain.size() > 1) (void)client_->Touch(chain);
}

std::future<Result<bool>> ChatEngine::Put(Blocks blocks) {
  const uint64_t size = blocks.size() * kChatBlockBytes;
  const ChatLog::Memory memory = log_.Borrow(size);
  const Buffer data = Buffer(*memory).first(size);
  const uint64_t put = log_.BeginPut(host_, blocks.front(), data, kSaveDeadline);
  std::string attributes(reinterpret_cast<const char*>(&put), sizeof put);
  attributes.append(reinterpret_cast<const char*>(blocks.data()), blocks.size_bytes());
  const auto ended = std::make_shared<std::promise<Result<bool>>>();
  auto result = ended->get_future();
  const double began = log_.Time();
  const auto encoded = coded_ ? std::make_shared<Encoded>(data, kChatPageBytes) : nullptr;
  client_->PutAsync(ChatKey(blocks.front()), {encoded ? encoded->bytes : data},
                    {.timeout = Timeout(kSaveDeadline), .attributes = std::move(attributes)},
                    [this, put, blocks, memory, encoded, ended, began](const Result<bool>& stored) {
                      log_.EndPut(put, {began, log_.Time()}, stored);
                      if (stored.ok() && *stored) Remember(blocks);
                      ended->set_value(stored);
                    });
  return result;
}

}  // namespace rangewell::bench
