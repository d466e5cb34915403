#include "wire/permissions.h"

#include <algorithm>

#include "wire/fields.h"

namespace rangewell::wire {
namespace {

using access::Right;

constexpr const char* kReading = "read in that namespace";
constexpr const char* kWriting = "write in that namespace";

Status Require(bool allowed, const char* deed) {
  if (allowed) return {};
  return {Code::kDenied, std::string("the token does not allow its holder to ") + deed};
}

}  // namespace

Status Authorize(const access::Grant& grant, const Message& message) {
  const auto readable = [&](const auto& keyed) { return grant.Allows(Right::kRead, keyed.key()); };
  const auto writable = [&](const auto& keyed) { return grant.Allows(Right::kWrite, keyed.key()); };
  const auto creatable = [&](const auto& object) {
    return grant.AllowsCreating(object.key(), VersionOf(object.version()));
  };
  const auto visible = [&](const VersionId& version) { return grant.AllowsReading(VersionOf(version)); };

  switch (message.body_case()) {
    case Message::kRead:
      return Require(visible(message.read().version()), kReading);
    case Message::kGetManifest:
      return Require(visible(message.get_manifest()), kReading);
    case Message::kRecheck:
      return Require(visible(message.recheck().version()), kReading);
    case Message::kLookup:
      return Require(std::ranges::all_of(message.lookup().keys(), readable), kReading);
    case Message::kSpread:
      return Require(readable(message.spread()), kReading);
    case Message::kWrite:
      return Require(creatable(message.write()), kWriting);
    case Message::kWithdraw:
      return Require(creatable(message.withdraw()), kWriting);
    case Message::kCommit:
      return Require(creatable(message.commit()), kWriting);
    case Message::kPlace:
      return Require(writable(message.place()), kWriting);
    case Message::kRemove:
      return Require(writable(message.remove()), kWriting);
    case Message::kDrain:
      return Require(grant.Allows(Right::kAdmin), "drain a node");
    case Message::kGetMap:
    case Message::kDescribe:
      return Require(grant.Allows(Right::kRead), "see the pool");
    default:  // So that a new message is closed to clients until it is listed above.
      return Require(grant.Allows(Right::kServer), "act as a node or a meta server");
  }
}

}  // namespace rangewell::wire
