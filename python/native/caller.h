// The calls that Python starts on a connection, within a Scope.
#pragma once

#include "interpreter.h"

namespace rangewell::python {

void DefineCaller(nb::module_& module);  // And Scope, which gives one.

}  // namespace rangewell::python
