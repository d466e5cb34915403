// Giving a gigabyte back to the kernel takes about 0.1 s, which a thread with deadlines cannot spare.
#pragma once

#include <string>
#include <vector>

namespace rangewell::io {

void FreeInBackground(std::vector<std::string> strings);

}  // namespace rangewell::io
