// The names from src/storage that most of a node's code uses.
#pragma once

#include "storage/memory/stored_object.h"

namespace rangewell::node {

using storage::Arena;
using storage::ObjectRef;
using storage::PagedBytes;
using storage::PageRun;
using storage::PageRuns;
using storage::StoredObject;

}  // namespace rangewell::node
