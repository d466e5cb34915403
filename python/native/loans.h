// The caller's memory, borrowed for the length of one call.
#pragma once

#include <nanobind/ndarray.h>

#include <deque>
#include <vector>

#include "interpreter.h"
#include "rangewell/types.h"

namespace rangewell::python {

// Until this is destroyed (with the GIL held), what it borrowed can be neither freed nor resized.
class Loans {
 public:
  Loans() = default;
  Loans(const Loans&) = delete;
  Loans& operator=(const Loans&) = delete;
  ~Loans();

  // `buffers` is as `Buffers` in rangewell/_types.py describes it.
  std::vector<ConstBuffer> BorrowToRead(nb::handle buffers);
  std::vector<Buffer> BorrowToWrite(nb::handle buffers);

 private:
  void Borrow(nb::handle buffers, bool to_write, std::vector<Buffer>& into);
  Buffer BorrowOne(nb::handle buffer, bool to_write);
  Buffer BorrowView(nb::handle buffer, bool to_write);
  template <typename Array>
  Buffer BorrowTensor(nb::handle tensor);

  std::deque<Py_buffer> views_;  // A deque, since a view may point into itself.
  std::vector<nb::ndarray<nb::ro>> tensors_;
};

// A `bytes` of the ranges' total size, not initialised, and its memory.
std::pair<nb::object, Buffer> NewBytesFor(const std::vector<Range>& ranges);

}  // namespace rangewell::python
