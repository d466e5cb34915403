// The pool at a glance, as one meta server sees it: status_page.html, and the report that it draws.
#pragma once

#include <optional>

#include "access/grant.h"
#include "meta/server.h"
#include "monitor/http_server.h"

namespace rangewell::monitor {

Response StatusPage();

// On the server's loop. It shows only the objects that `visitor` may read. A pool without a secret has no
// tokens, so there `visitor` is absent, and every object goes by its version instead of its key.
Response StatusReport(meta::Server& server, const std::optional<access::Grant>& visitor);

}  // namespace rangewell::monitor
