// Neither etcd nor SQLite checks a value that it reads back from its disk, so each message in the ledger ends
// in a CRC32C of its key and itself. That is written as one more field, which any parser skips.
#pragma once

#include <optional>
#include <string>

#include "ledger/ledger.h"
#include "meta/log/stored.pb.h"

namespace rangewell::meta {

ledger::Cell CheckedCell(std::string key, const google::protobuf::MessageLite& message);

// False if the cell is absent or damaged. One flipped bit in its value is put right.
bool ParseChecked(const ledger::Cell& cell, google::protobuf::MessageLite& message);

}  // namespace rangewell::meta
