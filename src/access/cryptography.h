// Whether this host lets the process hash and draw random bytes. Its settings, or a sandbox, may forbid
// either.
#pragma once

#include "rangewell/status.h"

namespace rangewell::access {

// Once this has succeeded, DigestOf and Mac work whatever the process later does to OpenSSL's settings.
Status CheckCryptography();

}  // namespace rangewell::access
