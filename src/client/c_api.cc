#include <array>

#include "base/limits.h"
#include "rangewell/client.h"
#include "rangewell/rangewell.h"

// NOLINTBEGIN(readability-identifier-naming): these names are C's.
struct rangewell_pool {
  std::unique_ptr<rangewell::Client> client;
};

namespace rangewell {
namespace {

static_assert(RANGEWELL_OK == static_cast<int>(Code::kOk) &&
              RANGEWELL_INVALID == static_cast<int>(Code::kInvalid));

// It has no destructor, since exit handlers and those of a thread's keys run after that, and may make calls.
thread_local std::array<char, 2 * kKiB> last_error = {};

rangewell_code Report(const Status& status) {
  last_error[status.message().copy(last_error.data(), last_error.size() - 1)] = '\0';
  return static_cast<rangewell_code>(status.code());
}

rangewell_code Report(const Result<bool>& result, bool* outcome) {
  if (outcome != nullptr) *outcome = result.ok() && *result;
  return Report(result.status());
}

rangewell_code RefuseNull() {
  return Report(Status(Code::kInvalid, "a pointer that the call needs is NULL"));
}

bool Missing(const void* array, size_t size) { return array == nullptr && size > 0; }

Duration Millis(uint64_t count) {
  return std::chrono::milliseconds(std::min<uint64_t>(count, Duration::max() / std::chrono::milliseconds(1)));
}

}  // namespace

extern "C" {

const char* rangewell_error(void) { return last_error.data(); }

rangewell_code rangewell_connect(const char* address, const char* name_space, const char* token,
                                 const char* tls_ca_file, uint32_t timeout_ms, rangewell_pool** pool) {
  if (pool != nullptr) *pool = nullptr;
  if (pool == nullptr || address == nullptr) return RefuseNull();
  ClientOptions options{.connect_timeout = Millis(timeout_ms)};
  if (name_space != nullptr) options.name_space = name_space;
  if (token != nullptr) options.token = token;
  if (tls_ca_file != nullptr) options.tls_ca_file = tls_ca_file;
  auto client = Client::Connect(address, options);
  if (client.ok()) *pool = new rangewell_pool{std::move(*client)};
  return Report(client.status());
}

void rangewell_close(rangewell_pool* pool) { delete pool; }

rangewell_code rangewell_put(rangewell_pool* pool, const char* key, size_t key_size, const void* data,
                             size_t size, uint32_t replicas, uint64_t ttl_ms, uint32_t timeout_ms,
                             bool* stored) {
  if (pool == nullptr || Missing(key, key_size) || Missing(data, size)) return RefuseNull();
  PutOptions options{.timeout = Millis(timeout_ms), .replicas = replicas};
  if (ttl_ms > 0) options.ttl = Millis(ttl_ms);
  const ConstBuffer bytes(static_cast<const std::byte*>(data), size);
  return Report(pool->client->Put({key, key_size}, {bytes}, std::move(options)), stored);
}

rangewell_code rangewell_read(rangewell_pool* pool, const char* key, size_t key_size,
                              const rangewell_version* version, const rangewell_range* ranges,
                              size_t range_count, void* into, size_t into_size, uint32_t timeout_ms) {
  if (pool == nullptr || Missing(key, key_size) || Missing(ranges, range_count) || Missing(into, into_size))
    return RefuseNull();
  if (range_count > kMaxRangesPerRead)
    return Report(
        Status(Code::kInvalid, "a read has at most " + std::to_string(kMaxRangesPerRead) + " ranges"));
  std::vector<ObjectRead> objects(1);
  ObjectRead& object = objects.front();
  object.key = std::string_view(key, key_size);
  uint64_t bytes = 0;  // The client refuses ranges for which this overflows.
  for (const rangewell_range& range : std::span(ranges, range_count)) {
    object.ranges.push_back({range.offset, range.length, range.stride, range.count});
    bytes += range.length * range.count;
  }
  if (bytes != into_size) {
    return Report(Status(Code::kInvalid, "the ranges have " + std::to_string(bytes) +
                                             " bytes, which is not into_size. A plain range's count is 1"));
  }
  object.into.emplace_back(static_cast<std::byte*>(into), into_size);
  if (version != nullptr) object.version = Version{version->high, version->low};
  return Report(pool->client->Read(std::move(objects), {.timeout = Millis(timeout_ms)}));
}

rangewell_code rangewell_stat(rangewell_pool* pool, const char* key, size_t key_size, uint32_t timeout_ms,
                              uint64_t* size, rangewell_version* version) {
  if (pool == nullptr || Missing(key, key_size)) return RefuseNull();
  const Result<ObjectInfo> info = pool->client->Stat({key, key_size}, {.timeout = Millis(timeout_ms)});
  if (info.ok() && size != nullptr) *size = info->size;
  if (info.ok() && version != nullptr) *version = {info->version.high, info->version.low};
  return Report(info.status());
}

rangewell_code rangewell_remove(rangewell_pool* pool, const char* key, size_t key_size, uint32_t timeout_ms,
                                bool* removed) {
  if (pool == nullptr || Missing(key, key_size)) return RefuseNull();
  return Report(pool->client->Remove({key, key_size}, Millis(timeout_ms)), removed);
}
}

}  // namespace rangewell
// NOLINTEND(readability-identifier-naming)
