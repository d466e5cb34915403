// For trials only: a number that the environment may set.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double v = std::getenv("K_" #name) ? std::atof(std::getenv("K_" #name)) : (usual); return v; }())
#define KNOB_MS(name, usual) FromSeconds(KNOB(name, usual) / 1000)
