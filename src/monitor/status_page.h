// The pool at a glance, as one meta server sees it: status_page.html, and the report that it draws.
#pragma once

#include "access/grant.h"
#include "meta/server.h"
#include "monitor/http_server.h"

namespace rangewell::monitor {

Response StatusPage();

// On the server's loop. It shows only the namespaces that `visitor` may watch, and the objects that it may
// read. In a pool without tokens, it shows no object, since a visitor proves nothing.
Response StatusReport(meta::Server& server, const wire::Description& description,
                      const access::Grant& visitor, bool has_tokens);

}  // namespace rangewell::monitor
