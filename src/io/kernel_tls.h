// Hands a TLS connection's records to the kernel (kTLS). It can then encrypt pages that are sent without a
// copy, and pass the work on to a network card that is able to do it.
#pragma once

#include <sys/socket.h>

#include "io/tls_keys.h"

namespace rangewell::io {

// For a connected socket on which no record has yet used these keys. From then on the socket takes, or gives,
// plain bytes. False if the kernel can't, or RANGEWELL_KERNEL_TLS is 0, and the socket then works as before.
bool EnableKernelTls(int socket, const TlsKeys& keys, TlsDirection direction);

// If `note`, from recvmsg, says what type of record the bytes came from, that type.
std::optional<uint8_t> TlsRecordTypeIn(const cmsghdr& note);

}  // namespace rangewell::io
