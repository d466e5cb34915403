// The bf16 coder, for rangewell.kv. rangewell/_native.pyi describes it for Python.
#pragma once

#include "device/bf16_code.h"
#include "interpreter.h"

namespace rangewell::python {

// As a read's destination: the ranges are slots, and these buffers get their pages.
struct Decoded {
  nb::object buffers;
  device::Coding coding;
};

void BindCoding(nb::module_& module);

}  // namespace rangewell::python
