#include "fuzzing.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  rangewell::fuzz::Fuzz(rangewell::fuzz::Input({data, size}));
  return 0;
}
