#include "random/hostile_messages.h"

#include "base/ids.h"
#include "base/manifest.h"
#include "wire/fields.h"

namespace rangewell::sim {
namespace {

constexpr uint64_t kLargestSize = 100'000;

void Name(auto& body, const HostileMessages::Object& object) {
  body.set_key(object.key);
  wire::SetVersion(body.mutable_version(), object.version);
}

// An empty body of the type with that number, or an unknown field if there is none.
wire::Message OfType(uint64_t number) {
  const uint64_t tag = number << 3 | 2;
  wire::Message message;
  message.ParseFromString({static_cast<char>(tag | 128), static_cast<char>(tag >> 7), '\0'});
  return message;
}

}  // namespace

Version HostileMessages::OwnVersion(uint64_t index) {
  return NewVersion(std::string(kHostileNamespace) + "/", {0, index});
}

HostileMessages::Object HostileMessages::OwnObject() {
  static const std::vector<std::byte> zeros(kLargestSize);
  // Mostly a key goes with one version, and a version with one size, so that many puts succeed.
  const uint64_t index = choose_(kVersions - 1);
  const uint64_t size =
      std::array<uint64_t, 3>{0, 5000, kLargestSize}[(choose_(7) == 7 ? choose_(2) : index) % 3];
  const ConstBuffer data(zeros.data(), size);
  std::string attributes(choose_(31) == 31 ? 70'000 : 0, 'a');
  return {fmt::format("{}/{}", kHostileNamespace, choose_(7) == 7 ? choose_(kVersions - 1) : index),
          OwnVersion(index), size,
          ManifestBuilder({&data, 1}, size, std::move(attributes)).Finish()->bytes()};
}

std::optional<std::pair<std::string, Version>> HostileMessages::HonestObject() {
  const auto honest = simulation_.truth().Current();
  if (honest.empty()) return std::nullopt;
  const Tenure& tenure = *honest[choose_(honest.size() - 1)];
  return std::pair(*QualifiedKey(kNamespace, tenure.key), tenure.version);
}

HostileMessages::Object HostileMessages::AnyObject() {
  Object object = OwnObject();
  const auto honest = HonestObject();
  if (honest && choose_(7) == 7) object.key = honest->first;
  if (honest && choose_(7) == 7) object.version = honest->second;
  if (choose_(15) == 15)
    object.key = Pick<std::string>({"", "evil", "evil/", "/", "evil/" + std::string(2000, 'k')});
  if (choose_(3) == 3) object.size = Number();
  if (choose_(3) == 3) {
    const uint64_t claimed = Pick<uint64_t>({1, simulation_.shape().node_memory, kGiB});
    object.manifest = Manifest::Make(claimed, std::vector<uint32_t>(Parts(claimed).count()), "")->bytes();
  }
  if (choose_(15) == 15) object.manifest.resize(choose_(20));
  return object;
}

uint64_t HostileMessages::Number() {
  const uint64_t memory = simulation_.shape().node_memory;
  return Pick<uint64_t>(
      {0, 1, 2, 17, 4096, 1'000'000, memory / 2, memory, kMaxObjectBytes, UINT32_MAX, INT64_MAX, UINT64_MAX});
}

std::string HostileMessages::Address() {
  if (choose_(15) == 15) return Pick<std::string>({"", "nowhere:1", simulation_.metas()[0].address});
  return simulation_.nodes()[choose_(simulation_.nodes().size() - 1)].address;
}

wire::Message HostileMessages::Write(const Object& object) {
  wire::Message message;
  Name(*message.mutable_write(), object);
  message.mutable_write()->set_size(object.size);
  message.mutable_write()->set_time_left_us(choose_(7) == 7 ? Number() : UINT64_MAX);
  return message;
}

wire::Message HostileMessages::SmallWrites(const std::vector<Object>& objects) {
  wire::Message message;
  message.mutable_small_writes();
  for (const Object& object : objects) {
    wire::SmallWrites::Item& item = *message.mutable_small_writes()->add_items();
    Name(item, object);
    item.set_time_left_us(choose_(7) == 7 ? Number() : UINT64_MAX);
    item.set_manifest(object.manifest);
    item.mutable_data()->resize(std::min(object.size, kMaxSmallObjectBytes + choose_(1)));
  }
  return message;
}

wire::Message HostileMessages::Seal(const Object& object) {
  wire::Message message;
  message.mutable_seal()->set_manifest(object.manifest);
  return message;
}

wire::Message HostileMessages::Commit(const Object& object, const std::vector<std::string>& holders) {
  wire::Message message;
  Name(*message.mutable_commit(), object);
  message.mutable_commit()->set_manifest(object.manifest);
  for (const std::string& holder : holders) message.mutable_commit()->add_holders(holder);
  return message;
}

wire::Message HostileMessages::Remove(const Object& object) {
  wire::Message message;
  Name(*message.mutable_remove(), object);
  return message;
}

void HostileMessages::FillRead(const Version& version, wire::Read& read) {
  wire::SetVersion(read.mutable_version(), version);
  const auto pattern =
      Pick<std::array<uint64_t, 4>>({{0, 5000, 0, 1}, {0, kLargestSize, 0, 1}, {0, 1, 2, 2000}});
  for (uint64_t value : pattern) read.add_patterns(choose_(15) == 15 ? Number() : value);
  read.set_time_left_us(choose_(3) == 3 ? Number() : UINT64_MAX);
}

wire::Message HostileMessages::Any() {
  const Object object = AnyObject();
  wire::Message message =
      OfType(choose_(3) == 3 ? 1 + choose_(126)
                             : Pick({4, 5, 6, 7, 8, 9, 10, 12, 13, 14, 19, 40, 41, 42, 540, 541}));
  if (message.has_write()) message = Write(object);
  if (message.has_small_writes()) {
    std::vector<Object> objects(Pick<size_t>({0, 1, 5, kMaxSmallWrites - 1, kMaxSmallWrites}), OwnObject());
    objects.insert(objects.begin() + static_cast<int>(choose_(objects.size())), object);
    message = SmallWrites(objects);
  }
  if (message.has_seal()) message = Seal(object);
  if (message.has_remove() && choose_(3) > 0) message = Remove(object);
  if (message.has_remove()) message.mutable_remove()->set_key(object.key);
  if (message.has_commit()) message = Commit(object, {Address()});
  for (uint64_t n = message.has_commit() ? Pick({0, 1, 2, 20}) : 0; n > 0; --n)
    message.mutable_commit()->add_holders(Address());
  if (message.has_read()) FillRead(object.version, *message.mutable_read());
  if (message.has_ack()) message = wire::AckMessage(Number(), wire::FromMicros(Number()));
  if (message.has_get_manifest()) wire::SetVersion(message.mutable_get_manifest(), object.version);
  if (message.has_recheck()) message = wire::RecheckMessage(object.version, Number());
  if (message.has_withdraw()) Name(*message.mutable_withdraw(), object);
  if (message.has_drain()) message.mutable_drain()->set_node(Address());
  for (uint64_t n = message.has_lookup() ? Pick({1, 1, 2, 300}) : 0; n > 0; --n)
    message.mutable_lookup()->add_keys()->set_key(object.key);
  if (message.has_place()) {
    wire::Place& place = *message.mutable_place();
    place.set_key(object.key);
    place.set_size(object.size);
    if (choose_(1)) wire::SetVersion(place.mutable_in_doubt(), object.version);
    place.set_replicas(static_cast<uint32_t>(Number()));
    for (uint64_t n = choose_(3); n > 0; --n)
      choose_(1) ? place.add_keep(Address()) : place.add_avoid(Address());
  }
  if (message.has_object_call()) {
    wire::ObjectCall& call = *message.mutable_object_call();
    call.set_kind(static_cast<wire::ObjectCall::Kind>(Pick({0, 1, 1, 1, 2, 3, 4, 5})));
    call.set_key(object.key);
    call.set_pin_ms(Number());
    call.set_node(Address());
  }
  if (message.has_spread()) {
    message.mutable_spread()->set_key(object.key);
    FillRead(object.version, *message.mutable_spread()->mutable_read());
  }
  // Numbers in any of the body's first fields, whatever those mean by now.
  if (choose_(3) == 3) {
    const std::string number = {static_cast<char>((1 + choose_(14)) << 3),
                                static_cast<char>(Pick({0, 1, 2, 127}))};
    const std::string extra = choose_(3) == 3 ? "\x7a\x03pad" : number;
    const std::string tag = OfType(message.body_case()).SerializeAsString();
    if (!tag.empty())
      message.MergeFromString(tag.substr(0, tag.size() - 1) + static_cast<char>(extra.size()) + extra);
  }
  message.set_id(Number());
  return message;
}

}  // namespace rangewell::sim
