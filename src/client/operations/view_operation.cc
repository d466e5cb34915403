#include "client/operations/view_operation.h"

#include <fmt/format.h>

#include "wire/fields.h"

namespace rangewell::client {
namespace {

constexpr Duration kSlowAfter = 100ms;
constexpr Duration kCheckEvery = 500ms;

}  // namespace

Result<std::vector<Extent>> PlanView(const std::vector<Range>& ranges) {
  std::vector<Extent> extents;
  uint64_t runs = 0;
  for (const Range& range : ranges) {
    if (range.length == 0) continue;
    if (range.count > kMaxExtentsPerRequest - runs ||
        std::max({range.offset, range.length, range.count > 1 ? range.stride : 0}) > kMaxObjectBytes) {
      return Status(Code::kInvalid, fmt::format("a view has at most {} ranges, all inside its object",
                                                kMaxExtentsPerRequest));
    }
    runs += range.count;
    for (uint64_t run = 0; run < range.count; ++run) {
      const uint64_t offset = range.offset + run * range.stride;
      if (extents.empty() || offset > extents.back().end()) {
        extents.push_back({offset, range.length});
      } else if (offset == extents.back().end()) {
        extents.back().length += range.length;
      } else {
        return Status(Code::kInvalid, "the ranges of a view must ascend, and must not overlap");
      }
    }
  }
  if (extents.empty()) return Status(Code::kInvalid, "a view needs at least one byte");
  return extents;
}

ViewOperation::ViewOperation(Context& context, std::string key, std::vector<Extent> extents,
                             ViewOptions options, Time began, CallPtr<Result<View>> call)
    : context_(context),
      key_(std::move(key)),
      extents_(std::move(extents)),
      options_(options),
      began_(began),
      call_(std::move(call)) {}

void ViewOperation::Start() {
  if (!context_.local_nodes)
    return End({Code::kUnavailable, "this client does not share memory: read the object instead"});
  place_ = context_.views.Reserve();
  if (!place_)
    return End(
        {Code::kBusy, fmt::format("this client has {} views open: release some", OpenViews::kMaxViews)});
  PlacementPtr cached = context_.resolver.Cached(key_, began_);
  cached ? Resolved(std::move(cached), /*fresh=*/false) : Resolve();
}

void ViewOperation::Resolve(bool certain) {
  auto done = lifetime_.Guard([this, certain](Result<PlacementPtr> placement) {
    placement.ok() ? Resolved(std::move(*placement), /*fresh=*/true, certain) : End(placement.status());
  });
  context_.resolver.Resolve({LookupRequest(std::move(done), certain)});
}

Resolver::Request ViewOperation::LookupRequest(std::function<void(Result<PlacementPtr>)> done, bool certain) {
  return {.key = key_,
          .began = began_,
          .deadline = began_ + options_.timeout,
          .fresh = true,
          .reply_on = &loop(),
          .done = std::move(done),
          .fail_fast = options_.fail_fast,
          .certain = certain};
}

void ViewOperation::Resolved(PlacementPtr placement, bool fresh, bool certain) {
  Status unsuitable;
  if (options_.version && placement->version != *options_.version) {
    unsuitable = {Code::kMiss, "the version asked for has been replaced"};
  } else if (extents_.back().end() > placement->manifest->size()) {
    unsuitable = {Code::kInvalid,
                  fmt::format("a range ends at byte {}, past the end of the object, which has {}",
                              extents_.back().end(), placement->manifest->size())};
  }
  if (!unsuitable.ok()) {
    if (!fresh) return Resolve();
    // A standby may be behind.
    return certain || placement->latest ? End(std::move(unsuitable)) : Resolve(/*certain=*/true);
  }
  placement_ = std::move(placement);
  fresh_ = fresh;
  next_source_ = 0;
  failure_ = {Code::kUnavailable, "no node on this host holds the object: read it instead"};
  AskNextHolder();
}

void ViewOperation::AskNextHolder() {
  while (next_source_ < placement_->sources.size()) {
    const Source& source = placement_->sources[next_source_++];
    if (!source.nearby || source.relay) continue;
    context_.tallies.Add(&Counters::requests);
    fetch_ = std::make_unique<transfer::ViewFetch>(
        io_thread().connections(),
        transfer::ViewRequest{source.address, placement_->version, placement_->manifest, extents_,
                              context_.views.viewer(), began_ + options_.timeout, options_.accept_expired},
        [this, node = source.address](Result<View> view) { Fetched(node, std::move(view)); });
    return;
  }
  if (!fresh_ && !placement_->IsRecent(began_)) return Resolve();
  // Only a meta server can say that an object is gone.
  if (failure_.code() != Code::kMiss) return End(failure_);
  if (!fresh_) return Resolve();
  End({Code::kUnavailable, "the node on this host no longer holds the object: read it instead"});
}

// A cached placement may name a node that its owner has since given up.
Time ViewOperation::CheckProgress() {
  const Time now = loop().Now();
  if (now < began_ + kSlowAfter) return began_ + kSlowAfter;
  if (!fetch_ || next_source_ == 0 || std::exchange(checking_, true)) return now + kCheckEvery;
  auto done =
      lifetime_.Guard([this, asked = placement_,
                       node = placement_->sources[next_source_ - 1].address](Result<PlacementPtr> found) {
        checking_ = false;
        if (!found.ok() || placement_ != asked || (*found)->version != asked->version) return;
        const bool given_up = std::ranges::count((*found)->sources, node, &Source::address) == 0;
        if (given_up || (options_.fail_fast && (*found)->holders_down))
          End({Code::kUnavailable, "the node on this host is down: read the object instead"});
      });
  context_.resolver.Resolve({LookupRequest(std::move(done))});
  return now + kCheckEvery;
}

void ViewOperation::Fetched(const std::string& node, Result<View> view) {
  if (view.ok()) {
    context_.tallies.Add(&Counters::views);
    for (const View::Span& span : view->spans)
      context_.tallies.Add(&Counters::bytes_received, span.bytes.size());
    view->pin = context_.views.Keep(std::move(place_), loop(), std::move(fetch_));
    return Finish(*call_, std::move(view));
  }
  failure_ = view.status();
  if (fetch_->node_was_silent()) {
    context_.resolver.cache().Strike(key_, placement_->version, node);
    return End(failure_);
  }
  if (failure_.code() == Code::kCorrupt) {
    context_.tallies.Add(&Counters::failed_checks);
    io_thread().connections().Tell(node, wire::RecheckMessage(placement_->version, fetch_->failed_part()));
    failure_ = {Code::kUnavailable, failure_.message() + ": read the object instead"};
  }
  AskNextHolder();
}

}  // namespace rangewell::client
