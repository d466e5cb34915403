// Downloads what the readers of one relay want, one partial copy after another, and passes each part on to
// them as soon as it has been verified.
#pragma once

#include <functional>
#include <optional>

#include "node/relay/relay.h"
#include "transfer/jobs/download.h"

namespace rangewell::node {

class RelayFill final : transfer::Download::Observer {
 public:
  // `done` is told whether the relay got all that it wanted. It may destroy this, and never runs in the
  // constructor. The relay must want something, which `first` is.
  RelayFill(transfer::ConnectionPool& connections, transfer::Dispatcher& dispatcher,
            std::shared_ptr<Relay> relay, std::shared_ptr<PartialCopy> first,
            std::function<void(bool filled)> done);

  const Relay& relay() const { return *relay_; }

 private:
  void Fill(std::shared_ptr<PartialCopy> partial_copy);
  void OfferSources();

  void OnFetched(const std::string& node, const transfer::FetchResult& result) override;
  void OnOutOfSources() override;
  void OnEnd(transfer::Download::Ending ending) override;
  void OnVerified(uint64_t offset) override;
  void OnResidue(size_t part, uint32_t residue) override { partial_copy_->SetResidue(part, residue); }

  transfer::ConnectionPool& connections_;
  transfer::Dispatcher& dispatcher_;
  const std::shared_ptr<Relay> relay_;
  std::function<void(bool)> done_;
  std::vector<std::string> sources_;  // Those that have not failed, the best first.
  int early_tries_ = 0;
  std::unique_ptr<io::Timer> pause_;

  std::shared_ptr<PartialCopy> partial_copy_;
  std::vector<transfer::Piece> pieces_;
  uint64_t verified_to_ = 0;
  std::optional<transfer::Download> download_;
};

}  // namespace rangewell::node
