#include "node/relay_fill.h"

namespace rangewell::node {
namespace {

using transfer::Download;
using transfer::FetchResult;

// Leaving its parent adds to the load on a relay's other sources, which the tree of relays is there to spare.
// So it waits for longer than TCP's first retransmission timeout.
constexpr Duration kLeastTimeout = 300ms;
constexpr Duration kIdleLimit = 2s;

// The parent's own order may still be on its way to it.
constexpr int kMostEarlyTries = 4;
constexpr Duration kFirstEarlyPause = 4ms;

}  // namespace

RelayFill::RelayFill(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher,
                     std::shared_ptr<Relay> relay, std::shared_ptr<Excerpt> first,
                     std::function<void(bool)> done)
    : connections_(connections),
      dispatcher_(dispatcher),
      relay_(std::move(relay)),
      done_(std::move(done)),
      sources_(relay_->terms().sources),
      pause_(connections.loop().NewTimer()) {
  Fill(std::move(first));
}

void RelayFill::Fill(std::shared_ptr<Excerpt> excerpt) {
  download_.reset();
  excerpt_ = std::move(excerpt);
  pieces_ = excerpt_->Pieces();
  verified_to_ = pieces_.front().offset;
  uint64_t bytes = 0;
  for (const transfer::Piece& piece : pieces_) bytes += piece.length;
  const Relay::Terms& terms = relay_->terms();
  download_.emplace(
      connections_, dispatcher_,
      Download::Terms{.version = terms.version,
                      .manifest = terms.manifest,
                      .job = {.pieces = pieces_, .bytes = bytes, .least_timeout = kLeastTimeout},
                      .idle_limit = kIdleLimit,
                      .relay_depth = terms.depth,
                      .copy = true,
                      .report_progress = true,
                      .keep_residues = true},
      static_cast<Observer&>(*this));
  OfferSources();
}

void RelayFill::OfferSources() {
  std::vector<transfer::Source> sources;
  for (const std::string& address : sources_)
    sources.push_back({.address = address, .rank = static_cast<int>(sources.size())});
  download_->SetSources(sources, /*insist=*/true);
}

void RelayFill::OnFetched(const std::string& node, const FetchResult& result) {
  if (!result.rules_out_node() || pause_->pending()) return;
  if (result.outcome == FetchResult::kLacks && node == relay_->terms().sources.front() &&
      early_tries_ < kMostEarlyTries) {
    download_->SetSources({}, /*insist=*/true);
    return pause_->Set(connections_.loop().Now() + kFirstEarlyPause * (1 << early_tries_++),
                       [this] { sources_.empty() ? OnOutOfSources() : OfferSources(); });
  }
  std::erase(sources_, node);
}

void RelayFill::OnOutOfSources() {
  if (!pause_->pending()) download_->Stop();
}

void RelayFill::OnVerified(uint64_t offset) {
  relay_->Verified(*excerpt_, std::exchange(verified_to_, offset), offset);
}

void RelayFill::OnEnd(Download::Ending ending) {
  const bool filled = ending == Download::Ending::kComplete;
  if (std::shared_ptr<Excerpt> next = filled ? relay_->TakeWanted() : nullptr) return Fill(std::move(next));
  std::exchange(done_, nullptr)(filled);
}

}  // namespace rangewell::node
