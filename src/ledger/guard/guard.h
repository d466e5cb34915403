// Keeps an etcd member that may have an old or empty disk from voting. See rule.h for when it is let go.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rangewell/status.h"

namespace rangewell::guard {

// Waits until it is safe, and then this process becomes etcd. It returns only if it fails.
// `http_urls` are further places at which the members may be read.
Status RunEtcd(const std::vector<std::string>& command, const std::filesystem::path& note_path,
               const std::vector<std::string>& http_urls);

}  // namespace rangewell::guard
