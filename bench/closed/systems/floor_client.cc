#include "closed/systems/floor_client.h"

#include <fmt/format.h>

#include <optional>

#include "closed/systems/floor_server.h"
#include "closed/systems/zero_copy_pipe.h"
#include "common/report.h"

namespace rangewell::bench {
namespace {

// The pages are left alone until the server confirms the write, by which time it has read them.
bool SendWithoutCopy(const Socket& socket, ConstBuffer contents) {
  thread_local std::optional<ZeroCopyPipe> pipe;
  if (!pipe || !pipe->empty()) pipe.emplace();
  iovec all{const_cast<std::byte*>(contents.data()), contents.size()};
  for (std::span left(&all, 1); !left.empty() || !pipe->empty();) {
    if (!pipe->Step(socket, left)) return false;
  }
  return true;
}

}  // namespace

bool FloorRead(const Socket& socket, Range runs, Buffer into, bool zero_copy) {
  const FloorRequest request{zero_copy ? FloorRequest::kReadWithoutCopy : FloorRequest::kRead, runs.offset,
                             runs.length, runs.stride, runs.count};
  return socket.Send(&request, sizeof request) && socket.Receive(into.data(), into.size());
}

bool FloorWrite(const Socket& socket, uint64_t offset, ConstBuffer contents, bool zero_copy) {
  const FloorRequest request{FloorRequest::kWrite, offset, contents.size(), 0, 1};
  socket.LimitUnsentBytes(!zero_copy);
  char confirmation;
  return socket.Send(&request, sizeof request) &&
         (zero_copy ? SendWithoutCopy(socket, contents) : socket.Send(contents.data(), contents.size())) &&
         socket.Receive(&confirmation, 1);
}

bool ZeroCopyIsFaster(const std::function<double(bool zero_copy)>& speed) {
  if (!ZeroCopyPipe::Works()) return false;
  const double without_copy = speed(true);
  const double copying = speed(false);
  Progress(fmt::format("without a copy, the floor is {} times as fast", Ratio(without_copy, copying)));
  return without_copy > copying;
}

}  // namespace rangewell::bench
