// The caller's memory, borrowed for the length of one call.
#pragma once

#include <nanobind/ndarray.h>

#include <deque>
#include <vector>

#include "interpreter.h"
#include "pace.h"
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
  std::vector<ConstBuffer> BorrowToRead(nb::handle buffers, Pace& pace);
  std::vector<Buffer> BorrowToWrite(nb::handle buffers, Pace& pace);

 private:
  template <typename Span>
  std::vector<Span> Borrow(nb::handle buffers, Pace& pace);
  Buffer BorrowOne(nb::handle buffer, bool to_write);
  Buffer BorrowView(nb::handle buffer, bool to_write);
  template <typename Array>
  Buffer BorrowTensor(nb::handle tensor);

  std::deque<Py_buffer> views_;  // A deque, since a view may point into itself.
  std::vector<nb::ndarray<nb::ro>> tensors_;
};

// A `bytes` of the ranges' total size, not initialised, and its memory.
std::pair<nb::object, Buffer> NewBytesFor(const std::vector<Range>& ranges, Pace& pace);

}  // namespace rangewell::python
