// This process's host, and what it may use of it, which in a container is far less than the host has.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace rangewell::io {

// `root` is where /proc and /sys are found. Tests give another.

// The processors that it may run on, or its quota of them, rounded up, if that is less.
int UsableCores(const std::filesystem::path& root = "/");

// In bytes. UINT64_MAX if its control groups set none.
uint64_t ControlGroupMemoryLimit(const std::filesystem::path& root = "/");

// The share of the host's memory that can be had without swapping, or 0 if /proc does not tell.
double AvailableShareOfMemory(const std::filesystem::path& root = "/");

// Names the running kernel, which its containers share. Empty if /proc does not tell.
std::string BootId();

}  // namespace rangewell::io
