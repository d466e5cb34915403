// What a serving engine does with a pool for each request of `chat`: it matches the prompt, reads the prefix
// that it found and saves the rest. It does so through the public client, and as rangewell.kv does, except
// that it puts the objects of one save a few at a time.
#pragma once

#include <future>
#include <mutex>
#include <span>
#include <unordered_map>

#include "rangewell/client.h"
#include "scenarios/chat/chat_log.h"

namespace rangewell::bench {

inline constexpr uint64_t kChatPageBytes = 256;  // One block in one layer.
inline constexpr uint64_t kChatLayers = 80;
inline constexpr uint64_t kChatBlockBytes = kChatLayers * kChatPageBytes;

using Blocks = std::span<const uint64_t>;

// Blocks `start` to `stop` of a prompt, which are the first of one object.
struct ChatPiece {
  size_t start = 0;
  size_t stop = 0;
  ObjectInfo object;
};

// The calls made for one request, until its prefix is in memory.
struct ChatCalls {
  double deadline = 0;  // By the log's clock.
  uint32_t round_trips = 0;
  std::vector<OpId> unanswered;  // Those that missed or failed, for the checker to pass a verdict on.
};

// Safe to use from many threads.
class ChatEngine {
 public:
  ChatEngine(uint32_t host, std::unique_ptr<Client> client, ChatLog& log, bool coded)
      : host_(host), client_(std::move(client)), log_(log), coded_(coded) {}

  std::vector<ChatPiece> Match(Blocks prompt, size_t start, ChatCalls& calls);

  // Reads all the pieces in one call. If that fails, keeps those before the one at fault, and drops the rest.
  // Returns the time at which the bytes had arrived, which is before they were compared with what was
  // written.
  double Load(Blocks prompt, std::vector<ChatPiece>& pieces, ChatCalls& calls);

  void Save(Blocks prompt, const std::vector<ChatPiece>& pieces);

  Counters counters() const { return client_->counters(); }

 private:
  std::vector<size_t> GuessStarts(Blocks prompt, size_t start);
  bool Remember(Blocks blocks);
  std::future<Result<bool>> Put(Blocks blocks);

  const uint32_t host_;
  const std::unique_ptr<Client> client_;
  ChatLog& log_;
  const bool coded_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::vector<uint64_t>> objects_seen_;  // Their blocks, by their first.
};

}  // namespace rangewell::bench
