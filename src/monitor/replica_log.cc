#include "monitor/replica_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "io/descriptor.h"
#include "monitor/log_writer.h"

namespace rangewell::monitor {
namespace {

// A clear can end tens of thousands of replicas at once, and checkers need every line after a kill.
constexpr LogWriter::Limits kLimits = {.patience = 500ms, .queued_bytes = size_t{16} << 20};

// In the order of ReplicaEvent::Kind.
constexpr std::array kEventNames = {"published", "shed",    "evicted",   "damaged",
                                    "dropped",   "expired", "recovered", "held"};

// In the order of Arrival::Cause.
constexpr std::array kCauseNames = {"put", "repair"};

std::string ArrivalFields(const node::ReplicaEvent& event) {
  using enum node::ReplicaEvent::Kind;
  if (event.kind >= kDamaged) return "";
  std::string cause = fmt::format(R"(,"cause":"{}")", kCauseNames.at(event.arrival.cause));
  if (event.kind == kPublished) return cause;
  return fmt::format(R"({},"room_for":"{}")", cause, event.arrival.version.ToString());
}

// Unix time is for people and for comparing machines, but it can step. The monotonic clock cannot.
std::string LineFor(const node::ReplicaEvent& event) {
  const Duration monotonic = std::chrono::steady_clock::now().time_since_epoch();
  const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
  // A key need not be UTF-8.
  const std::string key =
      nlohmann::json(event.key).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return fmt::format(R"({{"time":{:.6f},"monotonic":{:.6f},"event":"{}","key":{},"version":"{}"{}}}{})",
                     Seconds(unix_time), Seconds(monotonic), kEventNames.at(event.kind), key,
                     event.version.ToString(), ArrivalFields(event), '\n');
}

}  // namespace

Result<node::ReplicaObserver> OpenReplicaLog(const std::string& path) {
  // Only its owner may read it, since it has the keys of every namespace.
  const auto file =
      std::make_shared<io::Descriptor>(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!*file) {
    return Status(Code::kInvalid, fmt::format("cannot open the replica log {}: {}. Choose another path", path,
                                              std::generic_category().message(errno)));
  }
  const auto writer =
      std::make_shared<LogWriter>(file->number(), kLimits, [keep_open = file, path](size_t lines) {
        spdlog::error(
            "the replica log {} is missing at least {} lines: it was not being read, or its disk is full or "
            "stalled",
            path, lines);
        return std::string();
      });
  return node::ReplicaObserver([writer](const node::ReplicaEvent& event) { writer->Write(LineFor(event)); });
}

}  // namespace rangewell::monitor
