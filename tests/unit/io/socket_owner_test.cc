#include "io/tcp/socket_owner.h"

#include <gtest/gtest.h>

#include "io/descriptor.h"

namespace rangewell::io {
namespace {

TEST(SocketOwner, IsKnownOnlyWhileTheSocketIsOpen) {
  for (const auto owner : {OwnerBySockDiag, OwnerByProc}) {
    const Endpoint any_port = *Endpoint::Parse("127.0.0.1:0");
    const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(bind(listener.number(), any_port.data(), any_port.size()), 0);
    ASSERT_EQ(listen(listener.number(), 1), 0);
    const Endpoint server = *Endpoint::LocalOf(listener.number());
    Descriptor dialer(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(dialer.number(), server.data(), server.size()), 0);
    const Endpoint client = *Endpoint::LocalOf(dialer.number());

    EXPECT_EQ(owner(client, server), geteuid());
    EXPECT_EQ(owner(server, *Endpoint::Parse("127.0.0.1:1")), std::nullopt) << "a listener is no connection";
    dialer = Descriptor();
    EXPECT_EQ(owner(client, server), std::nullopt);
  }
}

}  // namespace
}  // namespace rangewell::io
