// The file in which a node's index passes to its successor. It is in memory, and sealed once written.
//
// It begins with the 8 bytes "RWKEPT\r\n" and the format's version. Then come the records of kept.proto, each
// after its length and its CRC32C. These numbers have 4 bytes, little-endian. Every later release must open
// version 1: tests/unit/node/kept-1 is a sample. Later versions have the same records, with fields
// that an earlier release must not ignore.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "io/descriptor.h"
#include "io/memory/shared_memory.h"
#include "rangewell/status.h"

namespace rangewell::node {

class IndexWriter {
 public:
  IndexWriter();

  void Add(const google::protobuf::MessageLite& record);
  Result<io::Descriptor> Finish();

 private:
  void Flush();

  io::Descriptor file_;
  std::string unwritten_;
  int error_ = 0;
};

class IndexReader {
 public:
  static Result<IndexReader> Open(const io::Descriptor& file);

  bool at_end() const { return rest_.empty(); }
  ConstBuffer place() const { return rest_; }
  void GoBackTo(ConstBuffer place) { rest_ = place; }
  // False if the record is damaged. Those after it can still be read, unless the damage is in its length.
  bool Next(google::protobuf::MessageLite& record);

 private:
  explicit IndexReader(io::MappedRange file) : file_(std::move(file)), rest_(file_.bytes()) {}

  ConstBuffer Take(size_t most);
  uint32_t TakeNumber();

  io::MappedRange file_;
  ConstBuffer rest_;
};

}  // namespace rangewell::node
