// Settings of a trial, which a script changes while a benchmark runs. They lie in the file RW_KNOBS.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
namespace rangewell {
enum KnobName { LOWAT, BATCH, CHUNKS, MAXCHUNK, TURN, UNSENT, BOUNCE, TLSOUT, TLSIN, NOYIELD, TLSCOPY, TLSLOOP, MORE, CHUNKUS, NOCRC, NOLEND };
inline long Knob(KnobName name, long usual) {
  static const volatile long* const all = [] {
    const char* path = getenv("RW_KNOBS");
    return path ? static_cast<long*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0)) : nullptr;
  }();
  const long value = all ? all[name] : 0;
  return value != 0 ? value : usual;
}
inline thread_local bool more_follows = false;
}
