#include "transfer/jobs/manifest_search.h"

#include <algorithm>

#include "base/check.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

constexpr uint64_t kLongestUnusedMicros = uint64_t{1} << 45;  // Over a year. Much more could overflow.

}  // namespace

ManifestSearch::ManifestSearch(ConnectionPool& pool, const Version& version, std::string digest,
                               const std::vector<std::string>& holders, Duration timeout,
                               std::function<void(Manifest::Ptr)> done)
    : digest_(std::move(digest)), holders_(holders.size()), unanswered_(holders_), done_(std::move(done)) {
  RW_CHECK(!holders.empty());
  wire::Message question;
  wire::SetVersion(question.mutable_get_manifest(), version);
  for (const std::string& holder : holders) {
    node_requests_.push_back(std::make_unique<NodeRequest>(
        pool, holder, question, timeout, [this](wire::Response* response) { Answered(response); }));
  }
}

void ManifestSearch::Answered(wire::Response* response) {
  Manifest::Ptr manifest = response != nullptr && (response->answer() == wire::OK || !needs_lease_)
                               ? Manifest::ParseIfDigest(std::move(*response->mutable_manifest()), digest_)
                               : nullptr;
  lacking_ += response != nullptr && response->answer() == wire::MISS ? 1 : 0;
  if (--unanswered_ > 0 && !manifest) return;
  nobody_listens_ = std::ranges::all_of(node_requests_, &NodeRequest::nobody_listens);
  if (manifest)
    age_ = {std::chrono::microseconds(std::min(response->unused_us(), kLongestUnusedMicros)),
            response->followers(), response->being_read(), wire::FromPinMillis(response->pinned_ms())};
  in_doubt_ = manifest && response->kept_size() > 0 && !response->kept(0);
  node_requests_.clear();
  std::exchange(done_, nullptr)(std::move(manifest));
}

}  // namespace rangewell::transfer
