// Every field that a server can be sent has a limit, and the limits are applied before anything is parsed.
#include "wire/permissions.h"

#include <google/protobuf/descriptor.pb.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/ids.h"
#include "wire/fields.h"
#include "wire/requests.h"

namespace rangewell::wire {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

void ExpectLimits(const Descriptor& type, FieldLimits limits, bool from_client) {
  for (int i = 0; i < type.field_count(); ++i) {
    const FieldDescriptor& field = *type.field(i);
    const Descriptor* nested = field.message_type();
    if (!field.is_repeated() && nested == nullptr && field.cpp_type() != FieldDescriptor::CPPTYPE_STRING)
      continue;
    EXPECT_FALSE(from_client && field.type() == FieldDescriptor::TYPE_STRING)
        << field.full_name() << " must be bytes, or a client can fill the log with bad UTF-8";
    const auto limit = std::ranges::find(limits, field.number(), &FieldLimit::number);
    ASSERT_NE(limit, limits.end()) << field.full_name() << " needs a limit in src/wire/permissions.cc";
    ASSERT_EQ(limit->is_message, nested != nullptr) << field.full_name() << ": use Nested for messages only";
    if (nested != nullptr) ExpectLimits(*nested, limit->fields, from_client);
  }
}

TEST(Permissions, EveryFieldOfEveryRequestHasALimit) {
  std::ifstream file(RANGEWELL_MESSAGE_DESCRIPTORS);
  google::protobuf::FileDescriptorSet files;
  ASSERT_TRUE(files.ParseFromIstream(&file));
  google::protobuf::DescriptorPool pool;
  for (const auto& each : files.file()) ASSERT_NE(pool.BuildFile(each), nullptr);
  const auto& types = *pool.FindMessageTypeByName("rangewell.wire.Message")->FindOneofByName("body");
  for (int i = 0; i < types.field_count(); ++i) {
    const Rule* rule = RuleFor(static_cast<Message::BodyCase>(types.field(i)->number()));
    if (rule != nullptr)
      ExpectLimits(*types.field(i)->message_type(), rule->fields, rule->right < access::Right::kServer);
  }
}

Answer Check(const std::string& frame, access::Right right = access::Right::kRead,
             const std::string& name_space = "a") {
  const access::Grant grant(right, {name_space});
  Request request;
  CheckHead(frame.substr(0, kFrameHeadBytes), frame.size(), grant, request);
  if (!request.refused()) CheckAndParse(frame, grant, request);
  EXPECT_EQ(request.message.id(), 7);
  return request.refusal;
}

Message LookupOf(int count, const std::string& key) {
  Message message;
  message.set_id(7);
  while (count-- > 0) message.mutable_lookup()->add_keys()->set_key(key);
  return message;
}

TEST(Permissions, CountsAndLengthsAreLimited) {
  EXPECT_EQ(Check(LookupOf(256, "a/k").SerializeAsString()), OK);
  EXPECT_EQ(Check(LookupOf(257, "a/k").SerializeAsString()), INVALID);
  EXPECT_EQ(Check(LookupOf(1, "a/" + std::string(2000, 'k')).SerializeAsString()), INVALID);
  EXPECT_EQ(Check(LookupOf(1, "b/k").SerializeAsString()), DENIED);
}

TEST(Permissions, EveryOneOfSomeSmallWritesIsAuthorisedAndLimited) {
  const auto check = [](size_t count, const std::string& last_key, const std::string& last_version_of,
                        size_t last_bytes, access::Right right = access::Right::kWrite) {
    Message message;
    message.set_id(7);
    for (size_t i = 1; i <= count; ++i) {
      SmallWrites::Item& item = *message.mutable_small_writes()->add_items();
      item.set_key(i < count ? "a/k" : last_key);
      SetVersion(item.mutable_version(), NewVersion(i < count ? "a/k" : last_version_of, {i, i}));
      item.mutable_data()->resize(i < count ? 1 : last_bytes);
    }
    return Check(message.SerializeAsString(), right);
  };
  EXPECT_EQ(check(kMaxSmallWrites, "a/k", "a/k", kMaxSmallObjectBytes), OK);
  EXPECT_EQ(check(kMaxSmallWrites + 1, "a/k", "a/k", 1), INVALID);
  EXPECT_EQ(check(2, "a/k", "a/k", kMaxSmallObjectBytes + 1), INVALID);
  EXPECT_EQ(check(2, "b/k", "a/k", 1), DENIED);
  EXPECT_EQ(check(2, "a/k", "b/k", 1), DENIED);
  EXPECT_EQ(check(2, "a/k", "a/k", 1, access::Right::kRead), DENIED);
}

TEST(Permissions, OnlyTheAdminOfEveryNamespaceRecoversOrResizes) {
  std::vector<Message> messages(4);
  messages[0].mutable_roll_call()->set_fence(1);
  messages[1].mutable_resize();
  messages[2].mutable_object_call()->set_kind(ObjectCall::MOVE);
  messages[3].mutable_object_call()->set_kind(ObjectCall::SHED);
  for (Message& message : messages) {
    message.set_id(7);
    if (message.has_object_call()) message.mutable_object_call()->set_key("a/k");
    EXPECT_EQ(Check(message.SerializeAsString(), access::Right::kAdmin), DENIED);
    EXPECT_EQ(Check(message.SerializeAsString(), access::Right::kWrite, "*"), DENIED);
    EXPECT_EQ(Check(message.SerializeAsString(), access::Right::kAdmin, "*"), OK);
  }
}

TEST(Permissions, ASecondBodyCannotRideBehindAnAllowedOne) {
  Message drain;
  drain.mutable_drain();
  EXPECT_EQ(Check(LookupOf(1, "a/k").SerializeAsString() + drain.SerializeAsString()), INVALID);
}

TEST(Permissions, PaddingIsRefusedAtAnyDepth) {
  Message message = LookupOf(1, "a/k");
  ASSERT_TRUE(message.mutable_lookup()->mutable_keys(0)->mutable_known()->ParseFromString("\x7a\x01x"));
  EXPECT_EQ(Check(message.SerializeAsString()), INVALID);
}

}  // namespace
}  // namespace rangewell::wire
