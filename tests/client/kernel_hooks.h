// Lets a test stand in for the scheduler: it can hold a thread up at a system call, or refuse the call.
#pragma once

#include <atomic>
#include <functional>

#include "rangewell/types.h"

namespace rangewell {

// Only one exists at a time, and it outlives the library's threads.
struct KernelHooks {
  KernelHooks(ConstBuffer memory, std::function<bool()> before, std::function<void()> after);
  ~KernelHooks();

  // Has the library find that a thread waits long for its processor. It remembers that for some seconds.
  static void ShowShortage();
  // While this is set, every thread's yields are long.
  std::atomic<bool> lasting_shortage = false;
  // How often the library has asked which pages are present.
  std::atomic<int> page_queries = 0;

  // For a system call that sends from `memory` or receives into it. It is refused if `before` returns false.
  const ConstBuffer memory;
  const std::function<bool()> before;
  const std::function<void()> after;
};

}  // namespace rangewell
