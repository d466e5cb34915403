// What DLPack's description of a tensor leaves out, and what nanobind overlooks in it.
#pragma once

#include <nanobind/ndarray.h>

#include "interpreter.h"

namespace rangewell::python {

// What to cast to an ndarray in place of `value`. A buffer may leave out its strides, as those of ctypes do,
// and nanobind reads them unchecked.
nb::object WithStrides(nb::handle value);

// Unlike nanobind's `itemsize` and `nbytes`, this counts all the numbers that are packed into one element.
size_t ElementBytes(const nb::ndarray<nb::ro>& array);

// Raises ValueError unless `array`, which was exported from `tensor`, is memory that holds its values.
void CheckHoldsItsValues(nb::handle tensor, const nb::ndarray<nb::ro>& array);

}  // namespace rangewell::python
