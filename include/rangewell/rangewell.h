/* Rangewell for C, and for languages that call C. Link with -lrangewell.
 *
 * These calls are those of client.h, and keep its promises. A pool may be used from many threads at once, but
 * not across a fork(). Every call ends by its timeout, and then no longer touches the caller's buffers.
 * A key is any bytes, and has no terminator. */
#ifndef RANGEWELL_RANGEWELL_H_
#define RANGEWELL_RANGEWELL_H_

/* NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): this is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum rangewell_code {
  RANGEWELL_OK = 0,
  RANGEWELL_MISS = 1,        /* The pool does not hold the object. Recompute it. */
  RANGEWELL_BUSY = 2,        /* Refused at once because of load. Nothing changed. */
  RANGEWELL_TIMEOUT = 3,     /* A put or a remove may still take effect. */
  RANGEWELL_UNAVAILABLE = 4, /* A server is away. A put or a remove may still take effect. */
  RANGEWELL_CORRUPT = 5,     /* Every replica is damaged, or a put's bytes failed their check. */
  RANGEWELL_DENIED = 6,      /* The token does not allow the call. */
  RANGEWELL_INVALID = 7      /* Bad input. Nothing changed. */
} rangewell_code;

typedef struct rangewell_pool rangewell_pool;

/* `count` runs of `length` bytes. The first starts at `offset`, and each next one `stride` further on. */
typedef struct rangewell_range {
  uint64_t offset;
  uint64_t length;
  uint64_t stride;
  uint64_t count;
} rangewell_range;

/* Names one successful put. A key that is removed and written again has a new version. */
typedef struct rangewell_version {
  uint64_t high;
  uint64_t low;
} rangewell_version;

/* Why this thread's last call failed, for people. It lasts until the thread's next call. */
const char* rangewell_error(void);

/* `address` is a comma-separated list of meta servers (HOST:PORT). The next three may be NULL: the namespace
 * is then "default", and the others come from RANGEWELL_TOKEN_FILE or RANGEWELL_TOKEN, and RANGEWELL_TLS_CA.
 * After a failure `*pool` is NULL. */
rangewell_code rangewell_connect(const char* address, const char* name_space, const char* token,
                                 const char* tls_ca_file, uint32_t timeout_ms, rangewell_pool** pool);

/* No other call on the pool may be under way, or follow. NULL is ignored. */
void rangewell_close(rangewell_pool* pool);

/* `*stored` is true if every replica is complete, and false if the key existed and nothing was changed.
 * `replicas` is 0 for the pool's default, and `ttl_ms` is 0 for no expiry. `stored` may be NULL. */
rangewell_code rangewell_put(rangewell_pool* pool, const char* key, size_t key_size, const void* data,
                             size_t size, uint32_t replicas, uint64_t ttl_ms, uint32_t timeout_ms,
                             bool* stored);

/* The bytes of the ranges, in the order given, fill `into`, whose size must be theirs. It succeeds whole or
 * fails whole, and after a failure the contents of `into` are undefined. Unless `version` is NULL, any other
 * version is a miss. */
rangewell_code rangewell_read(rangewell_pool* pool, const char* key, size_t key_size,
                              const rangewell_version* version, const rangewell_range* ranges,
                              size_t range_count, void* into, size_t into_size, uint32_t timeout_ms);

/* `size` and `version` may be NULL. */
rangewell_code rangewell_stat(rangewell_pool* pool, const char* key, size_t key_size, uint32_t timeout_ms,
                              uint64_t* size, rangewell_version* version);

/* No read that starts afterwards returns the object. `*removed` says whether it was there, and `removed` may
 * be NULL. This can take 11 s if one of its holders is silent. */
rangewell_code rangewell_remove(rangewell_pool* pool, const char* key, size_t key_size, uint32_t timeout_ms,
                                bool* removed);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size) */

#endif
