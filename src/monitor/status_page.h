// The pool at a glance, as one meta server sees it: status_page.html, and the report that it draws.
#pragma once

#include "access/grant.h"
#include "meta/server.h"
#include "monitor/http_server.h"

namespace rangewell::monitor {

Response StatusPage();

// On the server's loop. A key that `visitor` may not read is left out, and its object goes by its version.
Response StatusReport(meta::Server& server, const access::Grant& visitor);

}  // namespace rangewell::monitor
