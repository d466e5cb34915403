#include "loans.h"

#include <sys/mman.h>

#include <algorithm>

#include "arguments.h"
#include "base/limits.h"
#include "base/time.h"
#include "tensors.h"

namespace rangewell::python {
namespace {

// Python objects. Giving them back cannot be cut short.
constexpr size_t kMaxLoans = size_t{1} << 17;
constexpr size_t kStepsPerLoan = 16;
constexpr uintptr_t kHugePage = uintptr_t{2} << 20;

template <typename Span>
void AppendPieces(Buffer whole, const std::vector<Range>& ranges, std::vector<Span>& into, Pace& pace) {
  for (const Range& range : ranges) {
    pace.Step();
    if (range.count == 0) continue;
    if (range.count > kMaxBuffersPerCall || into.size() + range.count > kMaxBuffersPerCall)
      RaiseTooMany("pieces", kMaxBuffersPerCall);
    if (__uint128_t{range.stride} * (range.count - 1) + range.offset + range.length > whole.size()) {
      RaiseInvalid("a piece goes past the end of its buffer of " + std::to_string(whole.size()) + " bytes");
    }
    for (uint64_t i = 0; i < range.count; ++i) {
      pace.Step();
      Append<Span>(into, whole.subspan(range.offset + i * range.stride, range.length), kMaxBuffersPerCall);
    }
  }
}

// The Client checks this of host memory, but a pipeline gives it only its own.
template <typename T, typename Overlap>
void CheckDisjoint(std::vector<T> items, Overlap overlap) {
  std::ranges::sort(items);
  if (std::ranges::adjacent_find(items, overlap) != items.end()) {
    RaiseInvalid("the destination's buffers overlap each other");
  }
}

// `format` is as for the struct module, with the names of a record's fields between colons.
bool NamesObjects(const char* format) {
  bool in_name = false;
  for (const char code : std::string_view(format != nullptr ? format : "")) {
    if (code == ':') in_name = !in_name;
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

bool DtypeHasObjects(nb::handle array) {
  return nb::getattr(nb::getattr(array, "dtype", nb::none()), "hasobject", nb::none()).is(Py_True);
}

}  // namespace

Loans::~Loans() {
  for (Py_buffer& view : views_) PyBuffer_Release(&view);
}

std::vector<ConstBuffer> Loans::BorrowToRead(nb::handle buffers, Pace& pace) {
  return Borrow<ConstBuffer>(buffers, nullptr, pace);
}

std::vector<Buffer> Loans::BorrowToWrite(nb::handle buffers, Pace& pace) {
  auto* const kept = nb::isinstance<Destination>(buffers) ? nb::cast<Destination*>(buffers) : nullptr;
  std::vector<Buffer> borrowed = Borrow<Buffer>(kept ? nb::handle(kept->buffers) : buffers, kept, pace);
  if (gpu_tensor_.is_valid() || (needs_pipeline_ && page_lists_.empty())) {
    std::vector<std::pair<std::byte*, std::byte*>> extents;
    for (const Buffer buffer : borrowed) {
      if (!buffer.empty()) extents.emplace_back(buffer.data(), buffer.data() + buffer.size());
    }
    CheckDisjoint(std::move(extents),
                  [](const auto& first, const auto& next) { return next.first < first.second; });
  }
  return borrowed;
}

std::optional<Fence> Loans::TakeFence(const Pace& pace) {
  if (fence_ && !(views_.empty() && tensors_.empty())) {
    RaiseInvalid("a call cannot mix the pages of a kv.PagedMemory on a GPU with other buffers");
  }
  if (!gpu_tensor_.is_valid() && (fence_ || !needs_pipeline_)) return std::move(fence_);
  const double patience = pace.large() ? std::max(0.0, Seconds(pace.time_left())) : 0;
  const nb::object fence =
      nb::module_::import_("rangewell._device")
          .attr("fence_for")(on_device() ? gpu_tensor_ : nb::none(), device_.value_or(kHost), patience);
  if (!fence.is_none()) return nb::cast<Fence>(fence);
  if (!pace.large()) throw Pace::TooLarge();
  Raise({Code::kTimeout,
         on_device() ? "the GPU's staging memory is still being pinned" : "the decoder is still starting"});
}

void Loans::RaiseUnlessDevicesAreAccepted() const {
  if (!accepts_devices_) RaiseInvalid("this call takes only CPU memory: for a GPU's, use put or read");
}

void Loans::NoteDevice(int device) {
  if (device != kHost) RaiseUnlessDevicesAreAccepted();
  if (device_.value_or(device) != device) {
    RaiseInvalid("the buffers of one call must all be in CPU memory, or all on one GPU");
  }
  device_ = device;
}

template <typename Span>
void Loans::BorrowPages(nb::handle pages, std::vector<Span>& into, Pace& pace) {
  const auto& list = nb::cast<const PageList&>(pages);
  const auto event_of = [](const std::optional<Fence>& fence) {
    return fence ? fence->event.get() : nullptr;
  };
  if (!page_lists_.empty() && event_of(list.fence) != event_of(fence_)) {
    RaiseInvalid("the pages of one call must come from one call of kv.PagedMemory.pages");
  }
  if (list.fence) RaiseUnlessDevicesAreAccepted();
  NoteDevice(list.table->device());
  page_lists_.push_back(nb::borrow(pages));
  fence_ = list.fence;
  if (std::is_same_v<Span, Buffer>) CheckDisjoint(list.pages, std::equal_to());
  for (size_t layer = 0; layer < list.table->layer_count(); ++layer) {
    pace.Step(1 + list.pages.size());
    list.table->Walk(layer, list.pages, [&](Buffer run) {
      if (into.size() == kMaxBuffersPerCall) RaiseTooMany("pieces", kMaxBuffersPerCall);
      Append<Span>(into, run, kMaxBuffersPerCall);
    });
  }
}

template <typename Span>
std::vector<Span> Loans::Borrow(nb::handle buffers, Destination* kept, Pace& pace) {
  constexpr bool kToWrite = std::is_same_v<Span, Buffer>;
  std::vector<Span> borrowed;
  size_t pieces_seen = 0;
  const auto add = [&](nb::handle buffer) {
    pace.Step(kStepsPerLoan);
    if (views_.size() + tensors_.size() == kMaxLoans) {
      RaiseInvalid("a call has at most " + std::to_string(kMaxLoans) + " buffers: use rangewell.Pieces");
    }
    if (buffer.type().is(Classes::Get().pieces)) {
      const Buffer whole = BorrowOne(buffer.attr("buffer"), kToWrite);
      const nb::object ranges = buffer.attr("ranges");
      if (kept == nullptr) return AppendPieces(whole, ToRanges(ranges, pace), borrowed, pace);
      if (const auto table = FromTable(ranges, pace)) return AppendPieces(whole, *table, borrowed, pace);
      if (pieces_seen == kept->ranges.size()) kept->ranges.push_back(ToRanges(ranges, pace));
      AppendPieces(whole, kept->ranges[pieces_seen++], borrowed, pace);
    } else if (nb::isinstance<PageList>(buffer)) {
      BorrowPages(buffer, borrowed, pace);
    } else {
      borrowed.push_back(BorrowOne(buffer, kToWrite));
    }
  };
  if (nb::isinstance<nb::list>(buffers) || nb::isinstance<nb::tuple>(buffers)) {
    for (const nb::handle buffer : buffers) add(buffer);
  } else {
    add(buffers);
  }
  return borrowed;
}

Buffer Loans::BorrowOne(nb::handle buffer, bool to_write) {
  if (PyObject_CheckBuffer(buffer.ptr()) != 0) return BorrowView(buffer, to_write);
  if (!nb::hasattr(buffer, "__dlpack__")) {
    RaiseInvalid("expected bytes, an array or a tensor, or a list of them, not " + TypeName(buffer));
  }
  return to_write ? BorrowTensor<nb::ndarray<nb::c_contig>>(buffer)
                  : BorrowTensor<nb::ndarray<nb::ro, nb::c_contig>>(buffer);
}

Buffer Loans::BorrowView(nb::handle buffer, bool to_write) {
  NoteDevice(kHost);
  Py_buffer& view = views_.emplace_back();
  const bool has_format = PyObject_GetBuffer(buffer.ptr(), &view, PyBUF_RECORDS_RO) == 0;
  if (!has_format) {  // The protocol cannot name every type of element, such as bfloat16.
    PyErr_Clear();
    if (PyObject_GetBuffer(buffer.ptr(), &view, PyBUF_STRIDES) != 0) {
      views_.pop_back();
      throw nb::python_error();
    }
  }
  if (has_format ? NamesObjects(view.format) : DtypeHasObjects(buffer)) {
    RaiseInvalid("this " + TypeName(buffer) + " holds pointers to Python objects, and not their bytes");
  }
  if (PyBuffer_IsContiguous(&view, 'C') == 0) {
    RaiseInvalid("a buffer must be contiguous; pass its rows as a list, or use rangewell.Pieces");
  }
  if (to_write && view.readonly != 0) {
    RaiseInvalid("cannot read into a read-only " + TypeName(buffer) +
                 "; use a bytearray or a writable array");
  }
  return {static_cast<std::byte*>(view.buf), static_cast<size_t>(view.len)};
}

template <typename Array>
Buffer Loans::BorrowTensor(nb::handle tensor) {
  Array array;
  if (!nb::try_cast(tensor, array, /*convert=*/false)) {
    RaiseInvalid("this " + TypeName(tensor) + " must be contiguous" +
                 (Array::ReadOnly ? "" : " and writable"));
  }
  const nb::ndarray<nb::ro>& kept = tensors_.emplace_back(array);
  NoteDevice(DeviceOf(kept));
  CheckHoldsItsValues(tensor, kept);
  if (*device_ != kHost) gpu_tensor_ = nb::borrow(tensor);
  return {const_cast<std::byte*>(static_cast<const std::byte*>(kept.data())),
          kept.size() * ElementBytes(kept)};
}

std::pair<nb::object, Buffer> NewBytesFor(const std::vector<Range>& ranges, Pace& pace) {
  Py_ssize_t total = 0;
  for (const Range& range : ranges) {
    pace.Step();
    Py_ssize_t size = 0;
    if (__builtin_mul_overflow(range.length, range.count, &size) ||
        __builtin_add_overflow(total, size, &total)) {
      RaiseInvalid("the total length of the ranges overflows");
    }
  }
  nb::object bytes = nb::steal(PyBytes_FromStringAndSize(nullptr, total));
  if (!bytes.is_valid()) {
    PyErr_Clear();
    RaiseInvalid("the ranges add up to " + std::to_string(total) + " bytes, more than can be allocated");
  }
  auto* const memory = reinterpret_cast<std::byte*>(PyBytes_AsString(bytes.ptr()));

  // Faulting fresh memory in 4 KiB at a time costs more than the transfer that fills it.
  const uintptr_t begin = (reinterpret_cast<uintptr_t>(memory) + kHugePage - 1) & ~(kHugePage - 1);
  const uintptr_t end = reinterpret_cast<uintptr_t>(memory + total) & ~(kHugePage - 1);
  if (begin < end) madvise(reinterpret_cast<void*>(begin), end - begin, MADV_HUGEPAGE);
  return {std::move(bytes), Buffer(memory, total)};
}

}  // namespace rangewell::python
