/* Makes every call of rangewell.h against the pool at argv[1], and fails at the first surprise. */
#include <rangewell/rangewell.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition)                                                    \
  if (!(condition)) {                                                       \
    fprintf(stderr, "%d: %s (%s)\n", __LINE__, #condition, rangewell_error()); \
    exit(1);                                                                \
  }

enum { kWait = 60000 };

int main(int argc, char** argv) {
  const char key[] = {'a', 0, 'b'};
  const rangewell_range ranges[] = {{7, 3, 0, 1}, {0, 1, 2, 3}};
  const rangewell_range no_count = {.offset = 0, .length = 6};
  rangewell_pool* pool = NULL;
  rangewell_version version;
  uint64_t size = 0;
  bool outcome = false;
  char bytes[7] = {0};

  CHECK(argc == 3);
  CHECK(rangewell_connect("no port", NULL, NULL, NULL, kWait, &pool) == RANGEWELL_INVALID && pool == NULL);
  CHECK(strlen(rangewell_error()) > 0);
  CHECK(rangewell_connect(argv[1], argv[2], NULL, NULL, kWait, &pool) == RANGEWELL_OK);
  CHECK(strlen(rangewell_error()) == 0);

  CHECK(rangewell_put(pool, key, 3, "0123456789", 10, 0, 0, kWait, &outcome) == RANGEWELL_OK && outcome);
  CHECK(rangewell_put(pool, key, 3, "other", 5, 0, 0, kWait, &outcome) == RANGEWELL_OK && !outcome);
  CHECK(rangewell_stat(pool, key, 1, kWait, NULL, NULL) == RANGEWELL_MISS);
  CHECK(rangewell_stat(pool, key, 3, kWait, &size, &version) == RANGEWELL_OK && size == 10);
  CHECK(rangewell_read(pool, key, 3, &version, ranges, 2, bytes, 6, kWait) == RANGEWELL_OK);
  CHECK(strcmp(bytes, "789024") == 0);

  CHECK(rangewell_read(pool, key, 3, NULL, ranges, 2, bytes, 5, kWait) == RANGEWELL_INVALID);
  CHECK(rangewell_read(pool, key, 3, NULL, ranges, 2, bytes, 7, kWait) == RANGEWELL_INVALID);
  CHECK(rangewell_read(pool, key, 3, NULL, &no_count, 1, bytes, 6, kWait) == RANGEWELL_INVALID);
  CHECK(rangewell_read(pool, key, 3, NULL, ranges, 2, NULL, 6, kWait) == RANGEWELL_INVALID);
  CHECK(rangewell_put(pool, "x", 1, "y", 1, 0, UINT64_MAX, kWait, NULL) == RANGEWELL_INVALID);
  CHECK(rangewell_put(NULL, "x", 1, "y", 1, 0, 0, kWait, NULL) == RANGEWELL_INVALID);

  CHECK(rangewell_remove(pool, key, 3, kWait, &outcome) == RANGEWELL_OK && outcome);
  CHECK(rangewell_remove(pool, key, 3, kWait, &outcome) == RANGEWELL_OK && !outcome);
  CHECK(rangewell_put(pool, key, 3, "written in C", 12, 3, 600000, kWait, NULL) == RANGEWELL_OK);
  CHECK(rangewell_read(pool, key, 3, &version, ranges, 2, bytes, 6, kWait) == RANGEWELL_MISS);
  rangewell_close(pool);
  rangewell_close(NULL);
  return 0;
}
