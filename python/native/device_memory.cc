#include "device_memory.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <cstring>

#include "arguments.h"
#include "tensors.h"

namespace rangewell::python {
namespace {

constexpr size_t kMaxRunsPerPage = 4096;

// Lets a program that has no GPU stream hold copies back, as a stream's unfinished work would.
class ManualEvent final : public device::Event {
 public:
  Result<bool> Done() const override { return done_.load(); }
  void Signal() { done_ = true; }

 private:
  std::atomic<bool> done_ = false;
};

Result<device::Pipeline*> StartOn(int ordinal, device::Sizes sizes) {
  auto opened = ordinal == kHost ? device::OpenHostDevice() : device::OpenCudaDevice(ordinal);
  return opened.ok() ? device::Pipeline::Start(std::move(*opened), sizes) : opened.status();
}

struct PipelineHandle {
  PipelineHandle(int ordinal, std::optional<size_t> chunk_bytes, std::optional<size_t> read_slots,
                 std::optional<size_t> put_slots, std::optional<size_t> registered_bytes, bool decoder)
      : device(ordinal) {
    const device::Sizes usual;
    const device::Sizes sizes{.chunk_bytes = chunk_bytes.value_or(usual.chunk_bytes),
                              .read_slots = read_slots.value_or(usual.read_slots),
                              .put_slots = put_slots.value_or(usual.put_slots),
                              .registered_bytes = registered_bytes.value_or(usual.registered_bytes)};
    Status status;
    WithoutGil([&] {
      try {
        auto started = decoder ? device::Pipeline::StartDecoder() : StartOn(ordinal, sizes);
        status = started.status();
        if (started.ok()) pipeline = *started;
      } catch (const std::exception& error) {
        status = {Code::kUnavailable, std::string("cannot start the threads that copy: ") + error.what()};
      }
    });
    if (!status.ok()) Raise(status);
  }

  Fence After(std::optional<uintptr_t> stream) const {
    birthplace.RaiseIfForked();
    if (!stream) return {pipeline, std::make_shared<ManualEvent>()};
    auto event = pipeline->device().RecordEvent(*stream);
    if (!event.ok()) Raise(event.status());
    return {pipeline, std::move(*event)};
  }

  nb::dict Counters() const {
    nb::dict counters;
    counters["pinned_bytes"] = pipeline->pinned_bytes();
    counters["bytes_from_ring"] = pipeline->copied().from_ring.load();
    counters["bytes_from_node"] = pipeline->copied().from_node.load();
    counters["bytes_to_host"] = pipeline->copied().to_host.load();
    counters["refused_registrations"] = pipeline->refused_registrations();
    return counters;
  }

  const int device;
  Birthplace birthplace;
  device::Pipeline* pipeline = nullptr;
};

void Zero(const PageList& list) {
  if (list.table->device() != kHost) RaiseInvalid("only pages in host memory can be zeroed");
  WithoutGil([&] {
    for (size_t layer = 0; layer < list.table->layer_count(); ++layer) {
      list.table->Walk(layer, list.pages, [](Buffer run) { std::memset(run.data(), 0, run.size()); });
    }
  });
}

}  // namespace

int DeviceOf(const nb::ndarray<nb::ro>& array) {
  const int type = array.device_type();
  if (type == nb::device::cpu::value || type == nb::device::cuda_host::value) return kHost;
  if (type != nb::device::cuda::value) RaiseInvalid("a tensor must be in CPU memory or on an NVIDIA GPU");
  return array.device_id();
}

PageTable::PageTable(const nb::list& layers) {
  if (layers.size() == 0) RaiseInvalid("there must be at least one layer");
  for (const nb::handle tensor : layers) {
    nb::ndarray<> array;
    if (!nb::try_cast(WithStrides(tensor), array, /*convert=*/false) || array.ndim() == 0 ||
        array.size() == 0) {
      RaiseInvalid("a layer must be a writable array or tensor with a row for each page, unlike this " +
                   TypeName(tensor));
    }
    const nb::ndarray<nb::ro> layer(array);
    const int device = DeviceOf(layer);
    CheckHoldsItsValues(tensor, layer);
    const size_t page_bytes = layer.size() / layer.shape(0) * ElementBytes(layer);
    if (!layers_.empty() && (device != device_ || page_bytes != page_bytes_)) {
      RaiseInvalid("all layers must be on one device, and have pages of one size");
    }
    device_ = device;
    page_bytes_ = page_bytes;
    page_count_ = std::min(page_count_, array.shape(0));
    layers_.push_back(Describe(std::move(array)));
  }
}

PageTable::Layer PageTable::Describe(nb::ndarray<> array) {
  std::vector<size_t> inner;  // From the innermost in memory.
  for (size_t dimension = 0; dimension < array.ndim(); ++dimension) {
    if (array.shape(dimension) == 1) continue;
    if (array.stride(dimension) <= 0) RaiseInvalid("a layer must not be broadcast or reversed");
    if (dimension > 0) inner.push_back(dimension);
  }
  std::ranges::sort(inner, {}, [&](size_t dimension) { return array.stride(dimension); });
  const size_t item = ElementBytes(nb::ndarray<nb::ro>(array));
  Layer layer{array, static_cast<std::byte*>(array.data()), array.stride(0) * item, item, {0}, ""};
  for (const size_t dimension : inner) {
    const size_t stride = array.stride(dimension) * item;
    const size_t runs = layer.run_offsets.size();
    layer.order = std::to_string(dimension) + (layer.order.empty() ? "" : ",") + layer.order;
    if (runs == 1 && stride == layer.run_bytes) {
      layer.run_bytes *= array.shape(dimension);
      continue;
    }
    if (runs * array.shape(dimension) > kMaxRunsPerPage) {
      RaiseInvalid("a page lies in too many separate places: make the layer's last dimensions contiguous");
    }
    for (size_t i = runs; i < runs * array.shape(dimension); ++i) {
      layer.run_offsets.push_back(layer.run_offsets[i - runs] + stride);
    }
  }
  return layer;
}

std::string PageTable::packing() const {
  const bool alike =
      std::ranges::all_of(layers_, [&](const Layer& each) { return each.order == layers_[0].order; });
  std::string packing = layers_[0].order;
  for (size_t i = 1; i < layers_.size() && !alike; ++i) packing += ";" + layers_[i].order;
  return packing;
}

void PageTable::Check(const std::vector<int64_t>& pages) const {
  for (const int64_t page : pages) {
    if (page < 0 || static_cast<size_t>(page) >= page_count_) {
      RaiseInvalid("there is no page " + std::to_string(page) + " among " + std::to_string(page_count_));
    }
  }
}

void BindDeviceMemory(nb::module_& module) {
  nb::class_<Fence>(module, "Fence").def("signal", [](const Fence& self) {
    auto* const manual = dynamic_cast<ManualEvent*>(self.event.get());
    if (manual == nullptr) RaiseInvalid("this fence follows a stream, which signals it");
    manual->Signal();
  });

  nb::class_<PipelineHandle>(module, "Pipeline")
      .def(nb::init<int, std::optional<size_t>, std::optional<size_t>, std::optional<size_t>,
                    std::optional<size_t>, bool>(),
           nb::arg("device"), nb::arg("chunk_bytes") = nb::none(), nb::arg("read_slots") = nb::none(),
           nb::arg("put_slots") = nb::none(), nb::arg("registered_bytes") = nb::none(),
           nb::arg("decoder") = false)
      .def_ro("device", &PipelineHandle::device)
      .def("fence", &PipelineHandle::After, nb::arg("stream").none())
      .def("counters", &PipelineHandle::Counters);

  nb::class_<PageTable>(module, "PageTable")
      .def(nb::init<const nb::list&>())
      .def_prop_ro("device", &PageTable::device)
      .def_prop_ro("layers", &PageTable::layer_count)
      .def_prop_ro("page_bytes", &PageTable::page_bytes)
      .def_prop_ro("page_runs", &PageTable::page_runs)
      .def_prop_ro("packing", &PageTable::packing);

  nb::class_<PageList>(module, "PageList")
      .def(
          "__init__",
          [](PageList* self, std::shared_ptr<const PageTable> table, std::vector<int64_t> pages,
             std::optional<Fence> fence) {
            table->Check(pages);
            if (table->device() != kHost && !fence) RaiseInvalid("pages on a GPU need a fence");
            new (self) PageList{std::move(table), std::move(pages), std::move(fence)};
          },
          nb::arg(), nb::arg(), nb::arg().none())
      .def("zero", &Zero);
}

}  // namespace rangewell::python
