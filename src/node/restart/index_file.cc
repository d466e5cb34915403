#include "node/restart/index_file.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include "base/crc.h"
#include "base/limits.h"

namespace rangewell::node {
namespace {

constexpr std::string_view kMagic = "RWKEPT\r\n";
constexpr uint32_t kVersion = 3;
constexpr size_t kBytesPerWrite = kMiB;

void Append(std::string& bytes, uint32_t number) {
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

}  // namespace

IndexWriter::IndexWriter()
    : file_(memfd_create("rangewell-index", MFD_CLOEXEC | MFD_ALLOW_SEALING)), unwritten_(kMagic) {
  if (!file_) error_ = errno;
  Append(unwritten_, kVersion);
}

void IndexWriter::Add(const google::protobuf::MessageLite& record) {
  const std::string bytes = record.SerializeAsString();
  Append(unwritten_, static_cast<uint32_t>(bytes.size()));
  Append(unwritten_, crc::Of(std::as_bytes(std::span(bytes))));
  unwritten_ += bytes;
  if (unwritten_.size() >= kBytesPerWrite) Flush();
}

void IndexWriter::Flush() {
  for (std::string_view rest = unwritten_; !rest.empty() && error_ == 0;) {
    const ssize_t written = write(file_.number(), rest.data(), rest.size());
    if (written < 0) error_ = errno;
    rest.remove_prefix(std::max<ssize_t>(written, 0));
  }
  unwritten_.clear();
}

Result<io::Descriptor> IndexWriter::Finish() {
  Flush();
  constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_FUTURE_WRITE | F_SEAL_SEAL;
  if (error_ == 0 && fcntl(file_.number(), F_ADD_SEALS, kSeals) != 0) error_ = errno;
  if (error_ == 0) return std::move(file_);
  return Status(Code::kUnavailable, "cannot write its index: " + std::generic_category().message(error_));
}

Result<IndexReader> IndexReader::Open(const io::Descriptor& file) {
  std::optional<io::MappedRange> mapped = io::MappedRange::Map(file, io::MappedRange::Access::kRead);
  if (!mapped) return Status(Code::kCorrupt, "its index cannot be mapped");
  IndexReader reader(std::move(*mapped));
  if (!std::ranges::equal(reader.Take(kMagic.size()), std::as_bytes(std::span(kMagic))))
    return Status(Code::kCorrupt, "its index is damaged");
  if (const uint32_t version = reader.TakeNumber(); version == 0 || version > kVersion) {
    return Status(Code::kInvalid,
                  fmt::format("its index has format {}, and this release reads 1 to {}", version, kVersion));
  }
  return reader;
}

ConstBuffer IndexReader::Take(size_t most) {
  const ConstBuffer taken = rest_.first(std::min(most, rest_.size()));
  rest_ = rest_.subspan(taken.size());
  return taken;
}

uint32_t IndexReader::TakeNumber() {
  uint32_t number = 0;
  const ConstBuffer bytes = Take(sizeof number);
  std::memcpy(&number, bytes.data(), bytes.size());
  return number;
}

bool IndexReader::Next(google::protobuf::MessageLite& record) {
  const uint32_t length = TakeNumber();
  const uint32_t checksum = TakeNumber();
  const ConstBuffer bytes = Take(length);
  return length > 0 && length <= INT32_MAX && bytes.size() == length && crc::Of(bytes) == checksum &&
         record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace rangewell::node
