// The caller's memory, borrowed for the length of one call.
#pragma once

#include <nanobind/ndarray.h>

#include <deque>
#include <vector>

#include "device_memory.h"
#include "interpreter.h"
#include "pace.h"
#include "rangewell/types.h"

namespace rangewell::python {

// Stands for the buffers of a read that may take several tries, since the ranges of a `Pieces` may be good
// for one pass only. It keeps them as numbers: freeing a Python object for each could outlast the deadline.
struct Destination {
  nb::object buffers;
  std::vector<std::vector<Range>> ranges;  // Of each `Pieces` that a try has taken in, except tables.
};

// Until this is destroyed (with the GIL held), what it borrowed can be neither freed nor resized.
class Loans {
 public:
  Loans() = default;
  Loans(const Loans&) = delete;
  Loans& operator=(const Loans&) = delete;
  ~Loans();

  // `buffers` is as `Buffers` in rangewell/_types.py describes it.
  std::vector<ConstBuffer> BorrowToRead(nb::handle buffers, Pace& pace);
  std::vector<Buffer> BorrowToWrite(nb::handle buffers, Pace& pace);  // Also takes a Destination.

  bool empty() const { return views_.empty() && tensors_.empty() && page_lists_.empty(); }

  // Memory that the Client cannot reach is refused, unless the call first promises to use TakeFence.
  void AcceptDevices() { accepts_devices_ = true; }

  bool on_device() const { return fence_ || gpu_tensor_.is_valid(); }

  // The call then has a fence even in host memory, since only a pipeline decodes.
  void NeedPipeline() { needs_pipeline_ = true; }

  // Raises ValueError if the call already has memory on another device.
  void NoteDevice(int device);

  // Call this once everything is borrowed. If there is a fence, the buffers are on its pipeline's device, and
  // must not be given to the Client. This may run Python code.
  std::optional<Fence> TakeFence(const Pace& pace);

 private:
  template <typename Span>
  std::vector<Span> Borrow(nb::handle buffers, Destination* kept, Pace& pace);
  template <typename Span>
  void BorrowPages(nb::handle pages, std::vector<Span>& into, Pace& pace);
  void RaiseUnlessDevicesAreAccepted() const;
  Buffer BorrowOne(nb::handle buffer, bool to_write);
  Buffer BorrowView(nb::handle buffer, bool to_write);
  template <typename Array>
  Buffer BorrowTensor(nb::handle tensor);

  std::deque<Py_buffer> views_;  // A deque, since a view may point into itself.
  std::vector<nb::ndarray<nb::ro>> tensors_;
  std::vector<nb::object> page_lists_;

  bool accepts_devices_ = false;
  bool needs_pipeline_ = false;
  std::optional<int> device_;  // Of everything that has been borrowed.
  nb::object gpu_tensor_;      // One of those on a GPU, which tells whose stream to wait for.
  std::optional<Fence> fence_;
};

// A `bytes` of the ranges' total size, not initialised, and its memory.
std::pair<nb::object, Buffer> NewBytesFor(const std::vector<Range>& ranges, Pace& pace);

}  // namespace rangewell::python
