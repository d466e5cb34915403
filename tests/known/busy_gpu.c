// A stand-in for NVIDIA's driver, with the device's bytes in host memory. Its kernel can be made to wait, as a
// real one waits for a model's long kernels.
// clang-format off
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

volatile int busy_seconds, waits, refuses_read_only, pinning_held;

#define OK(name) int name() { return 0; }
OK(cuInit) OK(cuGetErrorString) OK(cuDeviceGet) OK(cuDevicePrimaryCtxRetain) OK(cuCtxPushCurrent_v2) OK(cuCtxPopCurrent_v2)
OK(cuThreadExchangeStreamCaptureMode) OK(cuCtxGetStreamPriorityRange) OK(cuStreamCreateWithPriority) OK(cuStreamDestroy_v2)
OK(cuStreamSynchronize) OK(cuEventCreate) OK(cuEventDestroy_v2) OK(cuEventRecord) OK(cuEventQuery) OK(cuEventSynchronize)
OK(cuMemFree_v2) OK(cuMemFreeHost) OK(cuMemHostUnregister) OK(cuModuleLoadData) OK(cuModuleGetFunction)
int cuMemHostRegister_v2(void* at, size_t size, unsigned flags) {
  for (int waited = 0; pinning_held; usleep(1000)) if (++waited == 20000) pinning_held = 0;
  return refuses_read_only && (flags & 8) ? 801 : 0;
}
int cuMemAlloc_v2(void** at, size_t size) { *at = malloc(size); return 0; }
int cuMemHostAlloc(void** at, size_t size) { *at = malloc(size); return 0; }
int cuMemcpyHtoDAsync_v2(void* to, void* from, size_t size) { memcpy(to, from, size); return 0; }
int cuMemcpyDtoHAsync_v2(void* to, void* from, size_t size) { memcpy(to, from, size); return 0; }
int cuLaunchKernel(void* f, unsigned count, unsigned y, unsigned z, unsigned a, unsigned b, unsigned c, unsigned d, void* s, void** arguments) {
  struct { void *to, *from; uint64_t size; } *list = *(void**)arguments[0];
  waits += busy_seconds > 0;
  sleep(busy_seconds);
  for (unsigned i = 0; i < count; ++i) memcpy(list[i].to, list[i].from, list[i].size);
  return 0;
}
