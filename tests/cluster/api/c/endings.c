/* Ways for a C program to end a thread, a pool or itself. Arguments: the case, the address, a token's file
 * and an authority's. */
#define _GNU_SOURCE
#include <pthread.h>
#include <rangewell/rangewell.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(condition)                                                           \
  do {                                                                             \
    if (!(condition)) {                                                            \
      fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, rangewell_error()); \
      _exit(1);                                                                    \
    }                                                                              \
  } while (0)

enum { kPatience = 60000, kBlocks = 256, kLarge = 4 << 20 };

static const char* address;
static const char* authority;
static rangewell_pool* pool;

static rangewell_pool* connected(void) {
  rangewell_pool* made = NULL;
  CHECK(rangewell_connect(address, NULL, NULL, authority, kPatience, &made) == RANGEWELL_OK);
  return made;
}

static void miss(void) {
  CHECK(rangewell_stat(pool, "absent", 6, kPatience, NULL, NULL) == RANGEWELL_MISS);
  CHECK(strlen(rangewell_error()) > 15);
}

/* If the thread's message has been freed, one of these blocks has its memory. */
static void call_beside_own_memory(void) {
  char* blocks[kBlocks];
  for (size_t size = 1; size <= kBlocks; ++size) blocks[size - 1] = memset(malloc(size), 'x', size);
  CHECK(rangewell_put(pool, "last", 4, "words", 5, 0, 0, kPatience, NULL) == RANGEWELL_OK);
  CHECK(*rangewell_error() == '\0');
  miss();
  for (size_t size = 1; size <= kBlocks; ++size) {
    for (size_t at = 0; at < size; ++at) CHECK(blocks[size - 1][at] == 'x');
    free(blocks[size - 1]);
  }
}

static void call_and_close(void) {
  call_beside_own_memory();
  rangewell_close(pool);
}

static void exit_handler(void) {
  rangewell_close(connected());
  miss();
  atexit(call_and_close);
}

static void on_thread_end(void* unused) {
  (void)unused;
  call_and_close();
}

static void* miss_with_key(void* key) {
  pthread_setspecific(*(pthread_key_t*)key, key);
  rangewell_close(connected());
  miss();
  return NULL;
}

static void key_destructor(void) {
  pthread_key_t key;
  pthread_t thread;
  pthread_key_create(&key, on_thread_end);
  pthread_create(&thread, NULL, miss_with_key, &key);
  pthread_join(thread, NULL);
}

static void* put_for_ever(void* begun) {
  for (;;) {
    rangewell_put(pool, "busy", 4, "bytes", 5, 0, 0, kPatience, NULL);
    if (begun != NULL) pthread_barrier_wait(begun);
    begun = NULL;
  }
  return NULL;
}

static void exit_under_calls(void) {
  static pthread_barrier_t begun;
  pthread_t thread;
  pthread_barrier_init(&begun, NULL, 2);
  pthread_create(&thread, NULL, put_for_ever, &begun);
  pthread_detach(thread);
  pthread_barrier_wait(&begun);
}

static void forked_child(void) {
  int status = 0;
  miss();
  if (fork() == 0) {
    CHECK(rangewell_stat(pool, "absent", 6, kPatience, NULL, NULL) == RANGEWELL_UNAVAILABLE);
    rangewell_close(pool);
    _exit(0);
  }
  CHECK(wait(&status) > 0 && status == 0);
  call_and_close();
}

static void* read_for_ever(void* into) {
  const rangewell_range all = {.length = kLarge, .count = 1};
  for (;;) rangewell_read(pool, "large", 5, NULL, &all, 1, into, kLarge, kPatience);
  return NULL;
}

static void* connect_and_close_when_cancelled(void* unused) {
  rangewell_pool* own = connected();
  pthread_cancel(pthread_self());
  rangewell_close(own);
  connected();
  return unused;
}

static void cancelled_threads(void) {
  static char bytes[kLarge], zeros[kLarge];
  pthread_t thread;
  void* result = NULL;
  CHECK(rangewell_put(pool, "large", 5, memset(bytes, 1, kLarge), kLarge, 0, 0, kPatience, NULL) == 0);
  for (unsigned round = 0; round < 20; ++round) {
    pthread_create(&thread, NULL, read_for_ever, bytes);
    usleep(100 * round);
    pthread_cancel(thread);
    pthread_join(thread, NULL);
    memset(bytes, 0, kLarge);
    miss();
    CHECK(memcmp(bytes, zeros, kLarge) == 0);
  }
  pthread_create(&thread, NULL, connect_and_close_when_cancelled, NULL);
  CHECK(pthread_join(thread, &result) == 0 && result == PTHREAD_CANCELED);
  rangewell_close(pool);
}

int main(int count, char** words) {
  const struct {
    const char* name;
    void (*run)(void);
  } cases[] = {{"exit_handler", exit_handler},           {"key_destructor", key_destructor},
               {"exit_under_calls", exit_under_calls},   {"forked_child", forked_child},
               {"cancelled_threads", cancelled_threads}};
  CHECK(count == 5);
  address = words[2];
  setenv("RANGEWELL_TOKEN_FILE", words[3], 1);
  authority = words[4];
  pool = connected();
  for (size_t i = 0; i < sizeof cases / sizeof *cases; ++i) {
    if (strcmp(cases[i].name, words[1]) == 0) return cases[i].run(), 0;
  }
  return 2;
}
