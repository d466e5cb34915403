#include "ledger/guard/wal.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <set>
#include <utility>

#include "base/crc.h"

namespace rangewell::guard {
namespace {

namespace fs = std::filesystem;

enum RecordType { kEntry = 2, kChecksum = 4, kSnapshot = 5 };
constexpr uint64_t kMaxRecordBytes = 64 << 20;

// Every message that matters here has up to three numbers and one string of bytes.
struct Fields {
  std::array<uint64_t, 4> numbers = {};  // By field.
  std::string bytes;
};

std::optional<Fields> Parse(const std::string& message) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  Fields fields;
  while (const uint32_t tag = input.ReadTag()) {
    uint64_t number = 0;
    if (!input.ReadVarint64(&number)) return std::nullopt;
    const bool has_length = tag % 8 == 2;
    if (has_length && (number > message.size() || !input.ReadString(&fields.bytes, static_cast<int>(number))))
      return std::nullopt;
    if (!has_length && tag / 8 < fields.numbers.size()) fields.numbers[tag / 8] = number;
  }
  return fields;
}

// A frame begins with its length. The top byte of that says how much padding follows the record.
std::optional<Fields> NextRecord(std::istream& file) {
  uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t length = header << 8 >> 8;
  if (!file || length == 0 || length > kMaxRecordBytes) return std::nullopt;
  std::string record(length, '\0');
  file.read(record.data(), std::ssize(record)).ignore(static_cast<std::streamsize>(header >> 56 & 7));
  return file ? Parse(record) : std::nullopt;
}

}  // namespace

// It stops at a record that was torn by a crash, as etcd will.
void LogReader::ReadSegment() {
  file_.clear();
  file_.seekg(offset_);
  while (const std::optional<Fields> record = NextRecord(file_)) {
    const uint64_t type = record->numbers[1];
    const auto checksum = static_cast<uint32_t>(record->numbers[2]);
    if (type != kChecksum &&
        checksum != ~crc::Extend(~end_.checksum, std::as_bytes(std::span(record->bytes))))
      return;
    end_.checksum = checksum;
    offset_ = file_.tellg();
    const auto body = type == kEntry || type == kSnapshot ? Parse(record->bytes) : std::nullopt;
    if (!body) continue;
    // An entry replaces any at or after its index. A snapshot is past the end if it came from the leader.
    end_.position = type == kEntry ? Position{body->numbers[2], body->numbers[3]}
                                   : std::max(end_.position, Position{body->numbers[2], body->numbers[1]});
  }
}

std::optional<LogEnd> LogReader::ReadToEnd() {
  std::set<fs::path> segments;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, absent)) {
    if (entry.path().extension() == ".wal" && entry.path() >= segment_) segments.insert(entry.path());
  }
  while (segments.size() > 2) segments.erase(segments.begin());  // The last may have no entry yet.
  for (const fs::path& segment : segments) {
    if (std::exchange(segment_, segment) != segment) {
      file_ = std::ifstream(segment, std::ios::binary);
      offset_ = 0;
    }
    ReadSegment();
  }
  return segment_.empty() ? std::nullopt : std::optional(end_);
}

}  // namespace rangewell::guard
