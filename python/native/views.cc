#include "views.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

namespace rangewell::python {
namespace {

// A forked child has neither the mappings nor the library's threads, so there it abandons what it holds.
template <typename T>
class Held {
 public:
  explicit Held(T value) : value_(std::make_unique<T>(std::move(value))) {}
  Held(Held&&) noexcept = default;
  ~Held() { Release(); }

  void Release() {
    if (birthplace_.forked()) std::ignore = value_.release();
    value_.reset();
  }

  const T& get() const {
    birthplace_.RaiseIfForked();
    if (!value_) RaiseInvalid("this view has been released");
    return *value_;
  }

 private:
  Birthplace birthplace_;
  std::unique_ptr<T> value_;
};

using HeldView = Held<View>;
using HeldMapping = Held<std::shared_ptr<const Mapping>>;

int GetBuffer(PyObject* self, Py_buffer* buffer, int flags) {
  try {
    const ConstBuffer bytes = nb::inst_ptr<HeldMapping>(self)->get()->bytes();
    return PyBuffer_FillInfo(buffer, self, const_cast<std::byte*>(bytes.data()),
                             static_cast<Py_ssize_t>(bytes.size()), /*readonly=*/1, flags);
  } catch (nb::python_error& error) {
    error.restore();
    return -1;
  }
}

std::vector<std::tuple<size_t, size_t, size_t>> SpansOf(const HeldView& held) {
  const View& view = held.get();
  std::vector<std::tuple<size_t, size_t, size_t>> spans;
  for (const auto& [bytes, mapping] : view.spans)
    spans.emplace_back(mapping, bytes.data() - view.mappings[mapping]->bytes().data(), bytes.size());
  return spans;
}

nb::list MappingsOf(const HeldView& held) {
  nb::list mappings;
  for (const auto& mapping : held.get().mappings) mappings.append(HeldMapping(mapping));
  return mappings;
}

}  // namespace

void DefineViews(nb::module_& module) {
  static const PyType_Slot kSlots[] = {{Py_bf_getbuffer, reinterpret_cast<void*>(GetBuffer)}, {0, nullptr}};
  nb::class_<HeldMapping>(module, "Mapping", nb::type_slots(kSlots))
      .def_prop_ro(
          "address",
          [](const HeldMapping& self) { return reinterpret_cast<uintptr_t>(self.get()->bytes().data()); })
      .def_prop_ro("size", [](const HeldMapping& self) { return self.get()->bytes().size(); })
      .def_prop_ro("retired", [](const HeldMapping& self) { return self.get()->retired(); });

  nb::class_<HeldView>(module, "View")
      .def("version", [](const HeldView& self) { return self.get().version.ToString(); })
      .def("spans", SpansOf)
      .def("mappings", MappingsOf)
      .def("release", &HeldView::Release);
}

nb::object TakeView(Result<View>& result) {
  if (!result.ok()) return ToException(result.status());
  return nb::cast(HeldView(std::exchange(*result, {})));
}

}  // namespace rangewell::python
