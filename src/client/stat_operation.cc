#include "client/stat_operation.h"

namespace rangewell::client {
namespace {

ObjectInfo InfoFrom(const Placement& placement) {
  return {placement.manifest->size(), placement.version, placement.Holders(),
          std::string(placement.manifest->attributes())};
}

}  // namespace

void StatOperation::Start() {
  Time deadline = began_ + options_.timeout;
  std::vector<Resolver::Request> lookups;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (!keys_[index].ok()) {
      results_[index] = keys_[index].status();
    } else if (PlacementPtr cached =
                   options_.cached || options_.accept_expired
                       ? context_.resolver.Cached(*keys_[index], began_, options_.accept_expired)
                       : nullptr) {
      results_[index] = InfoFrom(*cached);
    } else {
      lookups.push_back(
          {*keys_[index], began_, deadline, !options_.cached, &loop(),
           lifetime_.Guard([this, index](const Result<PlacementPtr>& found) { Resolved(index, found); })});
    }
  }
  waiting_ = lookups.size();
  if (waiting_ == 0) return End(Status());
  deadline_ = loop().NewTimer();
  deadline_->Set(deadline, [this] { End({Code::kTimeout, "no meta server answered in time"}); });
  context_.resolver.Resolve(std::move(lookups));
}

void StatOperation::Resolved(size_t index, const Result<PlacementPtr>& placement) {
  results_[index] = placement.ok() ? Result<ObjectInfo>(InfoFrom(**placement)) : placement.status();
  if (--waiting_ == 0) End(Status());
}

void StatOperation::End(Status status) {
  Results results;
  results.reserve(results_.size());
  for (auto& result : results_) results.push_back(std::move(result).value_or(status));
  Finish(done_, std::move(results));
}

}  // namespace rangewell::client
