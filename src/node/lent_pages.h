// Keeps pages from being reused when they were lent to a connection that ended before its reader's receipt.
//
// The reader may not know of the end. A firewall or a proxy can reset a connection at the node's side alone,
// and even a socket that has been reset gives out the bytes that it holds, which on one host are the node's
// own pages. The reader accepts them until its deadline.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "io/loop.h"
#include "node/paged_bytes.h"

namespace rangewell::node {

// Belongs to one loop. It has one entry for each object, however many connections a peer drops.
class LentPages {
 public:
  explicit LentPages(io::Loop& loop) : loop_(loop) {}

  void Keep(const std::shared_ptr<const PagedBytes>& pages, Time until,
            std::shared_ptr<void> charge = nullptr) {
    if (until <= loop_.Now()) return;
    const auto entry = kept_.try_emplace(pages).first;
    Expiry& expiry = entry->second;
    expiry.charges.insert(std::move(charge));
    if (!expiry.timer) expiry.timer = loop_.NewTimer();
    expiry.at = std::max(expiry.at, until);
    expiry.timer->Set(expiry.at, [this, entry] { kept_.erase(entry); });
  }

 private:
  struct Expiry {
    Time at = kLongAgo;
    std::unique_ptr<io::Timer> timer;
    std::set<std::shared_ptr<void>> charges;
  };

  io::Loop& loop_;
  std::map<std::shared_ptr<const PagedBytes>, Expiry> kept_;
};

}  // namespace rangewell::node
