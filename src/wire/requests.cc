#include "wire/requests.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "wire/permissions.h"

namespace rangewell::wire {
namespace {

using Format = google::protobuf::internal::WireFormatLite;

constexpr int kMaxTypeNumber = 2047;  // The last that has a tag of two bytes.

// Asks the generated code, since a peer's number may be outside the range of the enum.
Message::BodyCase TypeNumbered(int number) {
  static const auto types = [] {
    std::array<Message::BodyCase, kMaxTypeNumber + 1> found{};
    for (int candidate = 1; candidate <= kMaxTypeNumber; ++candidate) {
      std::array<uint8_t, 8> empty_body{};
      const uint8_t* end =
          Format::WriteTagToArray(candidate, Format::WIRETYPE_LENGTH_DELIMITED, empty_body.data()) + 1;
      Message message;
      if (message.ParseFromArray(empty_body.data(), static_cast<int>(end - empty_body.data())))
        found[candidate] = message.body_case();
    }
    return found;
  }();
  return number <= kMaxTypeNumber ? types[number] : Message::BODY_NOT_SET;
}

void Deny(Request& request) { request.Refuse(DENIED, Denial(request.type).message()); }

void RefuseAsInvalid(Request& request) {
  request.Refuse(INVALID,
                 "the request is malformed, over a limit, or has a part that this server does not know: "
                 "if the client is newer than the server, upgrade the server");
}

}  // namespace

void CheckHead(std::string_view head, size_t frame_bytes, const access::Grant& grant, Request& request) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(head.data()),
                                               static_cast<int>(head.size()));
  request.refusal = OK;
  request.type = Message::BODY_NOT_SET;
  uint64_t id = 0;
  for (bool more = true; more;) {
    const uint32_t tag = input.ReadTag();
    const Format::WireType type = Format::GetTagWireType(tag);
    if (type == Format::WIRETYPE_LENGTH_DELIMITED) {
      request.type = TypeNumbered(Format::GetTagFieldNumber(tag));
      break;
    }
    more = tag == Format::MakeTag(Message::kIdFieldNumber, Format::WIRETYPE_VARINT)
               ? input.ReadVarint64(&id)
               : type != Format::WIRETYPE_START_GROUP && Format::SkipField(&input, tag);
  }
  request.message.set_id(id);

  const Rule* rule = RuleFor(request.type);
  if (!grant.Allows(rule != nullptr ? rule->right : access::Right::kServer)) return Deny(request);
  if (rule == nullptr) return RefuseAsInvalid(request);
  const FieldLimit body = Nested(request.type, rule->fields);
  if (frame_bytes > MaxBytes({&body, 1})) RefuseAsInvalid(request);
}

void CheckAndParse(std::string_view frame, const access::Grant& grant, Request& request) {
  const Rule& rule = *RuleFor(request.type);
  const FieldLimit body = Nested(request.type, rule.fields);
  const uint64_t id = request.message.id();
  if (!WithinLimits(frame, {&body, 1}) ||
      !request.message.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) {
    request.message.set_id(id);
    return RefuseAsInvalid(request);
  }
  // The right is checked again, since the token may have been revoked while the frame was arriving.
  if (!grant.Allows(rule.right) || !rule.in_scope(grant, request.message)) Deny(request);
}

}  // namespace rangewell::wire
