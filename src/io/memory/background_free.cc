#include "io/memory/background_free.h"

#include <algorithm>
#include <system_error>
#include <thread>

namespace rangewell::io {
namespace {

// The highest go first. Otherwise the heap would shrink in one step, under a lock that other threads need.
void Free(std::vector<std::string> strings) {
  // A short one lies inside its object, so its address would change as it is sorted.
  std::erase_if(strings, [](const std::string& each) { return each.capacity() == std::string().capacity(); });
  std::ranges::sort(strings, {}, [](const std::string& each) { return each.data(); });
  while (!strings.empty()) strings.pop_back();
}

}  // namespace

void FreeInBackground(std::vector<std::string> strings) {
  try {
    std::thread(Free, std::move(strings)).detach();
  } catch (const std::system_error&) {
    return;  // With no thread to be had, they are freed here.
  }
}

}  // namespace rangewell::io
