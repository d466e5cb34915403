#pragma once
#include <cstdlib>
#define KNOB(name, dflt) ([] { static const double v = getenv(name) ? atof(getenv(name)) : (dflt); return v; }())
#define KMS(name, dflt) FromSeconds(KNOB(name, dflt) / 1e3)
