#include "coding.h"

#include "arguments.h"
#include "device/cursors.h"
#include "loans.h"

namespace rangewell::python {
namespace {

uint64_t Encode(nb::handle buffers, size_t page_bytes, nb::handle into, nb::handle timeout) {
  Pace pace(ToTimeout(timeout), /*large=*/true);
  Loans loans, of_room;
  loans.AcceptDevices();
  const std::vector<ConstBuffer> pages = loans.BorrowToRead(buffers, pace);
  const std::vector<Buffer> room = of_room.BorrowToWrite(into, pace);
  const uint64_t size = device::TotalSize(pages);
  // Coding a GPU's state would send a quarter fewer bytes. It is off because it has not run on a GPU, where
  // the processor would have to keep up with the bus. Turn it on once that is timed (journal/coding-bf16.md).
  if (loans.on_device()) return 0;
  if (page_bytes == 0 || size % page_bytes != 0 || room.size() != 1 || room[0].size() < size) return 0;
  const auto deadline = std::chrono::steady_clock::now() + pace.time_left();
  device::Coding coding;
  WithoutGil([&] { coding = device::Encode(pages, page_bytes, room[0], deadline); });
  return coding.plain() ? 0 : coding.StoredBytes(size);
}

}  // namespace

void BindCoding(nb::module_& module) {
  module.attr("MAX_CODED_PAGE_BYTES") = device::kMaxCodedPageBytes;
  module.def("encode", &Encode);
  module.def("is_coding", [](size_t page_bytes, size_t slot_bytes) {
    return device::Coding{page_bytes, slot_bytes}.valid();
  });
  nb::class_<Decoded>(module, "Decoded")
      .def("__init__", [](Decoded* self, nb::object buffers, size_t page_bytes, size_t slot_bytes) {
        new (self) Decoded{std::move(buffers), {page_bytes, slot_bytes}};
      });
}

}  // namespace rangewell::python
