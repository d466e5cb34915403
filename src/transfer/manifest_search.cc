#include "transfer/manifest_search.h"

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
    inquiries_.push_back(std::make_unique<Inquiry>(pool, holder, question, timeout,
                                                   [this](wire::Verdict* verdict) { Answered(verdict); }));
  }
}

void ManifestSearch::Answered(wire::Verdict* verdict) {
  Manifest::Ptr manifest = verdict != nullptr && (verdict->answer() == wire::OK || !needs_lease_)
                               ? Manifest::ParseIfDigest(std::move(*verdict->mutable_manifest()), digest_)
                               : nullptr;
  lacking_ += verdict != nullptr && verdict->answer() == wire::MISS ? 1 : 0;
  if (--unanswered_ > 0 && !manifest) return;
  nobody_listens_ = std::ranges::all_of(inquiries_, &Inquiry::nobody_listens);
  if (manifest)
    age_ = {std::chrono::microseconds(std::min(verdict->unused_us(), kLongestUnusedMicros)),
            verdict->followers()};
  inquiries_.clear();
  std::exchange(done_, nullptr)(std::move(manifest));
}

}  // namespace rangewell::transfer
