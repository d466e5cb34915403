#include "tensors.h"

#include "arguments.h"

namespace rangewell::python {
namespace {

// From the first element to the end of the last.
size_t ExtentOf(const nb::ndarray<nb::ro>& array) {
  int64_t last = 0;
  for (size_t i = 0; i < array.ndim(); ++i)
    last += static_cast<int64_t>(array.shape(i) - 1) * array.stride(i);
  return (last + 1) * ElementBytes(array);
}

// Torch exports an address even if the storage has been freed or shrunk, or is a wrapper's stand-in.
bool LiesInItsStorage(nb::handle tensor, const nb::ndarray<nb::ro>& array) {
  try {
    const nb::object storage = tensor.attr("untyped_storage")();
    const auto begin = nb::cast<uintptr_t>(storage.attr("data_ptr")());
    const uintptr_t end = begin + nb::cast<size_t>(storage.attr("nbytes")());
    const auto first = reinterpret_cast<uintptr_t>(array.data());
    return begin != 0 && begin <= first && first + ExtentOf(array) <= end;
  } catch (const nb::python_error& error) {
    if (!error.matches(PyExc_RuntimeError)) throw;
    return false;
  }
}

}  // namespace

nb::object WithStrides(nb::handle value) {
  if (PyObject_CheckBuffer(value.ptr()) == 0 || nb::hasattr(value, "__dlpack__")) return nb::borrow(value);
  nb::object view = nb::steal(PyMemoryView_FromObject(value.ptr()));
  PyErr_Clear();
  // It also divides by the size of an element.
  return view.is_valid() && nb::cast<size_t>(view.attr("itemsize")) != 0 ? view : nb::none();
}

size_t ElementBytes(const nb::ndarray<nb::ro>& array) {
  const size_t bits = size_t{array.dtype().bits} * array.dtype().lanes;
  if (bits == 0 || bits % 8 != 0) RaiseInvalid("a tensor's elements must be whole bytes: view it as uint8");
  return bits / 8;
}

void CheckHoldsItsValues(nb::handle tensor, const nb::ndarray<nb::ro>& array) {
  if (array.size() == 0) return;
  const bool of_torch = nb::hasattr(tensor, "untyped_storage");
  if (array.data() == nullptr || (of_torch && !LiesInItsStorage(tensor, array))) {
    RaiseInvalid("this " + TypeName(tensor) +
                 " has no memory of its own: its storage was freed, or it wraps other tensors");
  }
  if (of_torch && (nb::cast<bool>(tensor.attr("is_conj")()) || nb::cast<bool>(tensor.attr("is_neg")()))) {
    RaiseInvalid("this tensor's memory has other signs than its values: use resolve_conj().resolve_neg()");
  }
}

}  // namespace rangewell::python
