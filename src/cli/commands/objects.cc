// `rangewell put`, `read`, `stat` and `rm`.

#include <fmt/format.h>

#include <cstdio>
#include <cstring>

#include "base/json.h"
#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/progress.h"
#include "cli/settings/units.h"

namespace rangewell::cli {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;
using Block = std::unique_ptr<std::byte[]>;

constexpr size_t kInputBlockSize = size_t{16} << 20;

File Open(const std::string& path, const char* mode, FILE* standard) {
  if (path == "-") return {standard, [](FILE*) { return 0; }};
  return {std::fopen(path.c_str(), mode), std::fclose};
}

Status FileFailure(Code code, std::string_view verb, const std::string& path) {
  return {code, fmt::format("cannot {} {}: {}", verb, path, std::strerror(errno))};
}

struct Input {
  std::vector<Block> blocks;
  std::vector<ConstBuffer> buffers;
  uint64_t size = 0;
};

// In blocks, since a pipe does not say how much will come.
Result<Input> Load(const std::string& path) {
  const File file = Open(path, "rb", stdin);
  if (!file) return FileFailure(Code::kInvalid, "read", path);
  Input input;
  while (std::feof(file.get()) == 0) {
    std::byte* block =
        input.blocks.emplace_back(std::make_unique_for_overwrite<std::byte[]>(kInputBlockSize)).get();
    const size_t size = std::fread(block, 1, kInputBlockSize, file.get());
    if (std::ferror(file.get()) != 0) return FileFailure(Code::kInvalid, "read", path);
    input.buffers.emplace_back(block, size);
    input.size += size;
  }
  return input;
}

Status Save(const std::string& path, ConstBuffer bytes) {
  const File file = Open(path, "wb", stdout);
  if (!file) return FileFailure(Code::kInvalid, "write", path);
  if (std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size() ||
      std::fflush(file.get()) != 0) {
    return FileFailure(Code::kUnavailable, "write", path);
  }
  return {};
}

Result<uint64_t> TotalLength(const std::vector<Range>& ranges) {
  uint64_t total = 0;
  for (const Range& range : ranges) {
    uint64_t size = 0;
    if (__builtin_mul_overflow(range.length, range.count, &size) ||
        __builtin_add_overflow(total, size, &total)) {
      return Status(Code::kInvalid, "the total length of the ranges overflows");
    }
  }
  return total;
}

}  // namespace

Status Put(const PoolOptions& pool, const PutCommand& command) {
  const Result<Input> input = Load(command.file);
  if (!input.ok()) return input.status();
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();

  Progress<Result<bool>> progress(input->size, command.progress);
  const PutOptions options{.timeout = FromSeconds(pool.timeout),
                           .replicas = command.replicas,
                           .on_progress = [&](uint64_t bytes) { progress.Update(bytes); },
                           .ttl = command.ttl};
  (*client)->PutAsync(command.key, input->buffers, options, progress.done());
  const Result<bool> stored = progress.Wait();
  if (!stored.ok()) return stored.status();
  if (*stored) {
    fmt::print("stored {} ({})\n", command.key, FormatSize(input->size));
  } else {
    fmt::print("{} already exists, so nothing changed; remove it first to replace it\n", command.key);
  }
  return {};
}

Status Read(const PoolOptions& pool, const ReadCommand& command) {
  ObjectRead read{.key = command.key};
  for (const std::string& text : command.ranges) {
    const Result<Range> range = ParseRange(text);
    if (!range.ok()) return range.status();
    read.ranges.push_back(*range);
  }
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const auto deadline = std::chrono::steady_clock::now() + FromSeconds(pool.timeout);
  if (read.ranges.empty()) {
    const Result<ObjectInfo> info = (*client)->Stat(command.key, {.timeout = FromSeconds(pool.timeout)});
    if (!info.ok()) return info.status();
    read.ranges = {{0, info->size}};
    read.version = info->version;
  }

  const Result<uint64_t> size = TotalLength(read.ranges);
  if (!size.ok()) return size.status();
  const std::unique_ptr<void, void (*)(void*)> memory(std::malloc(std::max<uint64_t>(*size, 1)), std::free);
  if (!memory) {
    return {Code::kInvalid,
            fmt::format("the ranges add up to {}, more than can be allocated", FormatSize(*size))};
  }
  const Buffer bytes(static_cast<std::byte*>(memory.get()), *size);
  read.into = {bytes};

  Progress<Status> progress(*size, command.progress);
  const ReadOptions options{.timeout = deadline - std::chrono::steady_clock::now(),
                            .on_progress = [&](size_t, uint64_t verified) { progress.Update(verified); }};
  (*client)->ReadAsync({std::move(read)}, options, progress.done());
  const Status status = progress.Wait();
  return status.ok() ? Save(command.output, bytes) : status;
}

Status Stat(const PoolOptions& pool, const std::string& key, bool json) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<ObjectInfo> info = (*client)->Stat(key, {.timeout = FromSeconds(pool.timeout)});
  if (!info.ok()) return info.status();
  if (json) {
    fmt::print("{}\n", JsonText({{"size", info->size},
                                 {"version", info->version.ToString()},
                                 {"holders", info->holders},
                                 {"copies", info->holders.size()},
                                 {"owner", info->owner},
                                 {"attribute_bytes", info->attributes.size()}}));
    return {};
  }
  fmt::print("size        {} ({})\nversion     {}\nholders     {}\n", info->size, FormatSize(info->size),
             info->version.ToString(), fmt::join(info->holders, " "));
  fmt::print("copies      {}{}\n", info->holders.size(),
             info->holders.size() == 1 ? ": it becomes a miss if that node dies" : "");
  if (!info->attributes.empty()) fmt::print("attributes  {}\n", FormatSize(info->attributes.size()));
  return {};
}

Status Remove(const PoolOptions& pool, const std::string& key) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  const Result<bool> removed = (*client)->Remove(key, FromSeconds(pool.timeout));
  if (!removed.ok()) return removed.status();
  if (!*removed) return {Code::kMiss, fmt::format("the pool does not hold {}", key)};
  fmt::print("removed {}\n", key);
  return {};
}

}  // namespace rangewell::cli
