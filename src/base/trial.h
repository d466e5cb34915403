// Switches for throw-away trials, so that one build can measure each change by itself.
#pragma once
#include <cstdlib>
#define RW_TRIAL(name, usual) ([] { static const long v = std::getenv("RW_" #name) ? std::atol(std::getenv("RW_" #name)) : (usual); return v; }())
