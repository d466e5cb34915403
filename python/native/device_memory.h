// Memory that calls reach through a device's pipeline, and an engine's pages as buffers. The classes are
// described for Python in rangewell/_native.pyi.
#pragma once

#include <nanobind/ndarray.h>

#include <optional>
#include <vector>

#include "device/pipeline.h"
#include "interpreter.h"

namespace rangewell::python {

// Stands for the host where a GPU's number is expected.
inline constexpr int kHost = -1;

// The GPU that `array` is on, or kHost. Raises ValueError for any other kind of device.
int DeviceOf(const nb::ndarray<nb::ro>& array);

// A pipeline, and the point in the application's stream that its copies must come after.
struct Fence {
  device::Pipeline* pipeline;
  std::shared_ptr<device::Event> event;
};

// Where each page of each layer lies. It is worked out once, because asking 80 tensors for their addresses
// takes longer than loading a short prefix does.
class PageTable {
 public:
  explicit PageTable(const nb::list& layers);

  int device() const { return device_; }
  size_t layer_count() const { return layers_.size(); }
  size_t page_bytes() const { return page_bytes_; }
  std::string packing() const;
  // The most stretches of memory that one page of a layer has.
  size_t page_runs() const {
    size_t most = 0;
    for (const Layer& layer : layers_) most = std::max(most, layer.run_offsets.size());
    return most;
  }

  // Raises ValueError unless the pages exist.
  void Check(const std::vector<int64_t>& pages) const;

  // Calls `visit` with each stretch of memory of `pages` in one layer, in order.
  template <typename Visit>
  void Walk(size_t layer_index, const std::vector<int64_t>& pages, Visit visit) const {
    const Layer& layer = layers_[layer_index];
    for (const int64_t page : pages) {
      for (const size_t offset : layer.run_offsets) {
        visit(Buffer(layer.base + page * layer.page_stride + offset, layer.run_bytes));
      }
    }
  }

 private:
  struct Layer {
    nb::ndarray<> array;  // Keeps the memory alive.
    std::byte* base;
    size_t page_stride;
    // A page is one contiguous run, unless a dimension such as keys-or-values lies outside the pages'.
    size_t run_bytes;
    std::vector<size_t> run_offsets;
    std::string order;  // Of the dimensions inside a page, from the outermost in memory.
  };

  static Layer Describe(nb::ndarray<> array);

  std::vector<Layer> layers_;
  int device_ = kHost;
  size_t page_bytes_ = 0;
  size_t page_count_ = SIZE_MAX;
};

// As a call's buffers: these pages of layer 0, then of layer 1, and so on.
struct PageList {
  std::shared_ptr<const PageTable> table;
  std::vector<int64_t> pages;
  std::optional<Fence> fence;  // Without one, the client reads and writes the pages itself.
};

void BindDeviceMemory(nb::module_& module);

}  // namespace rangewell::python
