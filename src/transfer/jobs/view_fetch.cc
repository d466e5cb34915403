#include "transfer/jobs/view_fetch.h"

#include "base/limits.h"

namespace rangewell::transfer {
namespace {

FetchRequest RequestFor(io::Loop& loop, const ViewRequest& request, std::vector<Piece>& pieces, View& view) {
  pieces.reserve(request.extents.size());
  for (const Extent& extent : request.extents) pieces.push_back({extent.offset, extent.length});
  return {.node = request.node,
          .version = request.version,
          .manifest = request.manifest,
          .pieces = pieces,
          .deadline = request.deadline,
          .accept_expired = request.accept_expired,
          .view = &view,
          .viewer = request.viewer,
          .check_at = loop.Now() + kSilenceLimit,
          .on_late = [&loop](const Progress& progress) {
            const Time limit = progress.last_byte + kSilenceLimit;
            return Decision{.abort = loop.Now() >= limit, .check_at = limit};
          }};
}

}  // namespace

ViewFetch::ViewFetch(ConnectionPool& pool, const ViewRequest& request, Done done)
    : loop_(pool.loop()),
      deadline_(request.deadline),
      view_{.version = request.version},
      fetch_(pool, RequestFor(loop_, request, pieces_, view_),
             [this, done = std::move(done)](const FetchResult& result) { done(ResultOf(result)); }) {}

Result<View> ViewFetch::ResultOf(const FetchResult& result) {
  // A node that could not send the whole answer in time has let go of the pages, and is not at fault.
  if (result.outcome != FetchResult::kDone && loop_.Now() >= deadline_)
    return Status(Code::kTimeout, "the view was not opened in time");
  switch (result.outcome) {
    case FetchResult::kDone:
      return std::move(view_);
    case FetchResult::kCorrupt:
      failed_part_ = result.failed_part;
      return Status(Code::kCorrupt, "this host's replica failed its checksums");
    case FetchResult::kLacks:
      return Status(Code::kMiss, "the node lacks that version");
    case FetchResult::kNoLease:
      return Status(Code::kUnavailable,
                    "the lease of the node on this host has run out: read the object instead");
    case FetchResult::kBusy:
      return Status(Code::kBusy,
                    "views hold too much of the node's memory: release some, or read the object instead");
    case FetchResult::kDenied:
      return Status(Code::kDenied, result.error);
    case FetchResult::kOverdue:
      node_was_silent_ = true;
      return Status(Code::kUnavailable, "the node on this host does not answer: read the object instead");
    case FetchResult::kBroken:
      return Status(Code::kUnavailable, result.error);
    default:
      return Status(Code::kUnavailable,
                    "the node does not share that memory with this process: read the object instead");
  }
}

}  // namespace rangewell::transfer
