#include "node/relay/relay_fill.h"

namespace rangewell::node {
namespace {

using transfer::Download;
using transfer::FetchResult;

// Leaving its parent adds to the load on a relay's other sources, which the tree of relays is there to spare.
// So it waits for longer than TCP's first retransmission timeout.
constexpr Duration kMinTimeout = 300ms;
constexpr Duration kIdleLimit = 2s;

// The parent's own order may still be on its way to it.
constexpr int kMaxEarlyTries = 4;
constexpr Duration kFirstEarlyPause = 4ms;

}  // namespace

RelayFill::RelayFill(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher,
                     std::shared_ptr<Relay> relay, std::shared_ptr<PartialCopy> first,
                     std::function<void(bool)> done)
    : connections_(connections),
      dispatcher_(dispatcher),
      relay_(std::move(relay)),
      done_(std::move(done)),
      sources_(relay_->options().sources),
      pause_(connections.loop().NewTimer()) {
  Fill(std::move(first));
}

void RelayFill::Fill(std::shared_ptr<PartialCopy> partial_copy) {
  download_.reset();
  partial_copy_ = std::move(partial_copy);
  pieces_ = partial_copy_->Pieces();
  verified_to_ = pieces_.front().offset;
  uint64_t bytes = 0;
  for (const transfer::Piece& piece : pieces_) bytes += piece.length;
  const Relay::Options& options = relay_->options();
  download_.emplace(connections_, dispatcher_,
                    Download::Options{.version = options.version,
                                      .manifest = options.manifest,
                                      .job = {.pieces = pieces_, .bytes = bytes, .min_timeout = kMinTimeout, .awaited = &relay_->awaited()},
                                      .idle_limit = kIdleLimit,
                                      .relay_depth = options.depth,
                                      .copy = true,
                                      .report_progress = true,
                                      .keep_residues = true},
                    static_cast<Observer&>(*this));
  OfferSources();
}

void RelayFill::OfferSources() {
  std::vector<transfer::Provider> sources;
  for (const std::string& address : sources_)
    sources.push_back({.address = address, .rank = static_cast<int>(sources.size())});
  download_->SetSources(sources, /*insist=*/true);
}

void RelayFill::OnFetched(const std::string& node, const FetchResult& result) {
  if (!result.rules_out_node() || pause_->pending()) return;
  if (result.outcome == FetchResult::kLacks && node == relay_->options().sources.front() &&
      early_tries_ < kMaxEarlyTries) {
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
  relay_->Verified(*partial_copy_, std::exchange(verified_to_, offset), offset);
}

void RelayFill::OnEnd(Download::Ending ending) {
  const bool filled = ending == Download::Ending::kComplete;
  if (std::shared_ptr<PartialCopy> next = filled ? relay_->TakeWanted() : nullptr)
    return Fill(std::move(next));
  std::exchange(done_, nullptr)(filled);
}

}  // namespace rangewell::node
