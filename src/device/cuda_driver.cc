#include "device/cuda_driver.h"

#include <dlfcn.h>
#include <fmt/format.h>

namespace rangewell::device::cuda {
namespace {

Result<Driver> Load() {
  void* const library = dlopen("libcuda.so.1", RTLD_NOW);
  if (library == nullptr) {
    return Status(
        Code::kUnavailable,
        "GPU memory needs NVIDIA's driver, but libcuda.so.1 could not be loaded: install the driver, "
        "or give the container access to the GPU");
  }
  const char* missing = nullptr;
  const auto find = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(library, name));
    if (function == nullptr) missing = name;
  };
  Driver driver{};
  find(driver.init, "cuInit");
  find(driver.error_string, "cuGetErrorString");
  find(driver.get_device, "cuDeviceGet");
  find(driver.retain_primary_context, "cuDevicePrimaryCtxRetain");
  find(driver.push_context, "cuCtxPushCurrent_v2");
  find(driver.pop_context, "cuCtxPopCurrent_v2");
  find(driver.exchange_capture_mode, "cuThreadExchangeStreamCaptureMode");
  find(driver.priority_range, "cuCtxGetStreamPriorityRange");
  find(driver.create_stream, "cuStreamCreateWithPriority");
  find(driver.destroy_stream, "cuStreamDestroy_v2");
  find(driver.synchronize_stream, "cuStreamSynchronize");
  find(driver.create_event, "cuEventCreate");
  find(driver.destroy_event, "cuEventDestroy_v2");
  find(driver.record_event, "cuEventRecord");
  find(driver.query_event, "cuEventQuery");
  find(driver.synchronize_event, "cuEventSynchronize");
  find(driver.allocate, "cuMemAlloc_v2");
  find(driver.free, "cuMemFree_v2");
  find(driver.allocate_host, "cuMemHostAlloc");
  find(driver.free_host, "cuMemFreeHost");
  find(driver.register_host, "cuMemHostRegister_v2");
  find(driver.unregister_host, "cuMemHostUnregister");
  find(driver.copy_to_device, "cuMemcpyHtoDAsync_v2");
  find(driver.copy_to_host, "cuMemcpyDtoHAsync_v2");
  find(driver.load_module, "cuModuleLoadData");
  find(driver.get_function, "cuModuleGetFunction");
  find(driver.launch, "cuLaunchKernel");
  if (missing != nullptr) {
    return Status(Code::kUnavailable, fmt::format("NVIDIA's driver has no {}: install a newer one", missing));
  }
  if (Status status = driver.Check(driver.init(0), "start"); !status.ok()) return status;
  return driver;
}

}  // namespace

Result<const Driver*> Driver::Get() {
  // Never destroyed, since threads that copy may outlive the program's static objects.
  static const auto* const driver = new Result<Driver>(Load());
  if (!driver->ok()) return driver->status();
  return &**driver;
}

Status Driver::Check(Error error, std::string_view doing) const {
  if (error == kSuccess) return {};
  const char* text = nullptr;
  error_string(error, &text);
  return {Code::kUnavailable,
          fmt::format("CUDA failed to {}: {} (error {})", doing, text != nullptr ? text : "unknown", error)};
}

}  // namespace rangewell::device::cuda
