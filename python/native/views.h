// A View and its Mappings as Python objects. rangewell/_view.py wraps them.
#pragma once

#include "interpreter.h"
#include "rangewell/view.h"

namespace rangewell::python {

void DefineViews(nb::module_& module);

// Takes the view out of `result`, so that Python's object holds the only copy.
nb::object TakeView(Result<View>& result);

}  // namespace rangewell::python
