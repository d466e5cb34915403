// The few calls of CUDA's driver API that Rangewell makes. They are declared here and looked up at run time,
// so that building needs no CUDA toolkit and a machine without a GPU needs no driver. The driver keeps these
// symbols and numbers the same from release to release.
#pragma once

#include <cstddef>
#include <string_view>

#include "rangewell/status.h"

namespace rangewell::device::cuda {

using Error = int;     // CUresult
using Handle = void*;  // A context, stream, event, module or function.

inline constexpr Error kSuccess = 0;
inline constexpr Error kNotReady = 600;

inline constexpr unsigned kStreamNonBlocking = 0x1;  // Not ordered against the default stream.
inline constexpr unsigned kEventBlockingSync = 0x1;  // Waiting for it sleeps, and does not spin.
inline constexpr unsigned kEventDisableTiming = 0x2;
inline constexpr unsigned kHostPortable = 0x1;
inline constexpr unsigned kHostDeviceMap = 0x2;
inline constexpr unsigned kHostReadOnly = 0x8;
inline constexpr int kCaptureModeRelaxed = 2;

// Addresses on the device are written as pointers, which have the size of CUdeviceptr.
struct Driver {
  // Fails if the machine has no driver or no GPU.
  static Result<const Driver*> Get();

  // `doing` completes the sentence "CUDA failed to ...".
  Status Check(Error error, std::string_view doing) const;

  Error (*init)(unsigned flags);
  Error (*error_string)(Error error, const char** text);
  Error (*get_device)(int* device, int ordinal);
  Error (*retain_primary_context)(Handle* context, int device);
  Error (*push_context)(Handle context);
  Error (*pop_context)(Handle* context);
  Error (*exchange_capture_mode)(int* mode);
  Error (*priority_range)(int* least, int* greatest);
  Error (*create_stream)(Handle* stream, unsigned flags, int priority);
  Error (*destroy_stream)(Handle stream);
  Error (*synchronize_stream)(Handle stream);
  Error (*create_event)(Handle* event, unsigned flags);
  Error (*destroy_event)(Handle event);
  Error (*record_event)(Handle event, Handle stream);
  Error (*query_event)(Handle event);
  Error (*synchronize_event)(Handle event);
  Error (*allocate)(void** address, size_t size);
  Error (*free)(void* address);
  Error (*allocate_host)(void** address, size_t size, unsigned flags);
  Error (*free_host)(void* address);
  Error (*register_host)(const void* address, size_t size, unsigned flags);
  Error (*unregister_host)(const void* address);
  Error (*copy_to_device)(void* to, const void* from, size_t size, Handle stream);
  Error (*copy_to_host)(void* to, const void* from, size_t size, Handle stream);
  Error (*load_module)(Handle* module, const void* image);
  Error (*get_function)(Handle* function, Handle module, const char* name);
  Error (*launch)(Handle function, unsigned grid_x, unsigned grid_y, unsigned grid_z, unsigned block_x,
                  unsigned block_y, unsigned block_z, unsigned shared_bytes, Handle stream, void** arguments,
                  void** extra);
};

}  // namespace rangewell::device::cuda
