// The one GPU kernel, which copies a list of pieces. It is written in PTX, CUDA's portable assembly language,
// because the driver compiles that by itself for whichever GPU it has. In CUDA C++ it would be:
//
//   __global__ void copy_list(const KernelCopy* list, uint32_t count) {
//     for (uint32_t i = blockIdx.x; i < count; i += gridDim.x) {
//       auto [to, from, size] = list[i];
//       int width = (to | from | size) % 16 == 0 ? 16 : 1;
//       for (uint64_t at = threadIdx.x * width; at < size; at += blockDim.x * width)
//         memcpy(to + at, from + at, width);
//     }
//   }
//
// Loads and stores are marked as streaming (.cs), so that they push little of the model's out of the cache.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rangewell::device::cuda {

struct KernelCopy {
  std::byte* to;
  const std::byte* from;
  uint64_t size;
};
static_assert(sizeof(KernelCopy) == 24);

inline constexpr char kKernelName[] = "copy_list";
inline constexpr char kKernel[] = R"(
.version 7.0
.target sm_70
.address_size 64

.visible .entry copy_list(.param .u64 list_argument, .param .u32 count_argument) {
  .reg .pred ended, unaligned;
  .reg .u32 index, count, blocks, thread, threads, a, b, c, d;
  .reg .u64 list, item, to, from, size, bits, at, step, address;

  ld.param.u64 list, [list_argument];
  ld.param.u32 count, [count_argument];
  mov.u32 index, %ctaid.x;
  mov.u32 blocks, %nctaid.x;
  mov.u32 thread, %tid.x;
  mov.u32 threads, %ntid.x;

next_item:
  setp.ge.u32 ended, index, count;
  @ended ret;
  mad.wide.u32 item, index, 24, list;
  add.u32 index, index, blocks;
  ld.global.u64 to, [item];
  ld.global.u64 from, [item + 8];
  ld.global.u64 size, [item + 16];
  or.b64 bits, to, from;
  or.b64 bits, bits, size;
  and.b64 bits, bits, 15;
  setp.ne.u64 unaligned, bits, 0;
  @unaligned bra by_bytes;

  mul.wide.u32 at, thread, 16;
  mul.wide.u32 step, threads, 16;
next_vector:
  setp.ge.u64 ended, at, size;
  @ended bra next_item;
  add.u64 address, from, at;
  ld.global.cs.v4.u32 {a, b, c, d}, [address];
  add.u64 address, to, at;
  st.global.cs.v4.u32 [address], {a, b, c, d};
  add.u64 at, at, step;
  bra next_vector;

by_bytes:
  cvt.u64.u32 at, thread;
  cvt.u64.u32 step, threads;
next_byte:
  setp.ge.u64 ended, at, size;
  @ended bra next_item;
  add.u64 address, from, at;
  ld.global.cs.u8 a, [address];
  add.u64 address, to, at;
  st.global.cs.u8 [address], a;
  add.u64 at, at, step;
  bra next_byte;
}
)";

}  // namespace rangewell::device::cuda
