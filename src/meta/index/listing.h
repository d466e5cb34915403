// The owner's part in listing a namespace.
#pragma once

#include "meta/index/catalog.h"

namespace rangewell::meta {

// Is called only while the owner is confirmed. The index is in no order of keys, so each call passes over a
// short stretch of it, and keeps nothing for the next. It never leaves out a key whose fate is unknown: the
// caller is told to ask again.
wire::Message ListObjects(Catalog& catalog, const wire::List& list);

}  // namespace rangewell::meta
