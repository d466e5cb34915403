#include "views.h"

#include <nanobind/stl/string.h>

namespace rangewell::python {
namespace {

// A forked child has neither the mappings nor the library's threads, so there it abandons what it holds.
template <typename T>
class Held {
 public:
  explicit Held(std::shared_ptr<const T> value) : value_(std::move(value)) {}
  Held(Held&&) noexcept = default;
  ~Held() { Release(); }

  void Release() {
    if (value_ && birthplace_.forked()) Abandon(std::move(value_));
    value_.reset();
  }

  const std::shared_ptr<const T>& get() const {
    birthplace_.RaiseIfForked();
    if (!value_) RaiseInvalid("this view has been released");
    return value_;
  }

 private:
  Birthplace birthplace_;
  std::shared_ptr<const T> value_;
};

using HeldView = Held<View>;
using HeldMapping = Held<Mapping>;
// Shares the ownership of its view. Python keeps it for as long as any buffer or array is made from it.
using HeldSpan = Held<View::Span>;

int GetBuffer(PyObject* self, Py_buffer* buffer, int flags) {
  try {
    const ConstBuffer bytes = nb::inst_ptr<HeldSpan>(self)->get()->bytes;
    return PyBuffer_FillInfo(buffer, self, const_cast<std::byte*>(bytes.data()),
                             static_cast<Py_ssize_t>(bytes.size()), /*readonly=*/1, flags);
  } catch (nb::python_error& error) {
    error.restore();
    return -1;
  }
}

// These copy the pointer, since making a Python object can run code that releases the view.
nb::list BytesOf(const HeldView& held) {
  const std::shared_ptr<const View> view = held.get();
  nb::list exporters;
  for (const View::Span& span : view->spans) exporters.append(HeldSpan({view, &span}));
  return exporters;
}

nb::list SpansOf(const HeldView& held) {
  const std::shared_ptr<const View> view = held.get();
  nb::list mappings;
  for (const auto& mapping : view->mappings) mappings.append(HeldMapping(mapping));
  nb::list spans;
  for (const auto& [bytes, mapping] : view->spans)
    spans.append(nb::make_tuple(reinterpret_cast<uintptr_t>(bytes.data()), bytes.size(), mappings[mapping]));
  return spans;
}

}  // namespace

void DefineViews(nb::module_& module) {
  static const PyType_Slot kSlots[] = {{Py_bf_getbuffer, reinterpret_cast<void*>(GetBuffer)}, {0, nullptr}};
  nb::class_<HeldSpan>(module, "ViewBytes", nb::type_slots(kSlots));

  nb::class_<HeldMapping>(module, "Mapping")
      .def_prop_ro(
          "address",
          [](const HeldMapping& self) { return reinterpret_cast<uintptr_t>(self.get()->bytes().data()); })
      .def_prop_ro("size", [](const HeldMapping& self) { return self.get()->bytes().size(); })
      .def_prop_ro("retired", [](const HeldMapping& self) { return self.get()->retired(); });

  nb::class_<HeldView>(module, "View")
      .def("version", [](const HeldView& self) { return self.get()->version.ToString(); })
      .def("spans", SpansOf)
      .def("bytes", BytesOf)
      .def("release", &HeldView::Release);
}

nb::object TakeView(Result<View>& result) {
  if (!result.ok()) return ToException(result.status());
  return nb::cast(HeldView(std::make_shared<View>(std::exchange(*result, {}))));
}

}  // namespace rangewell::python
