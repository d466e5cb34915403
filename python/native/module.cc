// rangewell._native: starts calls on the C++ client. rangewell/_native.pyi has the signatures.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "arguments.h"
#include "base/limits.h"
#include "base/pool_address.h"
#include "base/text.h"
#include "base/values.h"
#include "call.h"
#include "caller.h"
#include "coding.h"
#include "connection.h"
#include "io/fork_guard.h"
#include "io/tcp/socket_owner.h"
#include "views.h"

namespace rangewell::python {
namespace {

// A library thread may be the last to hold a Bell, so Python's object only refers to it.
struct BellHandle {
  std::shared_ptr<Bell> bell = std::make_shared<Bell>();
};

}  // namespace

NB_MODULE(_native, module) {     // NOLINT(performance-unnecessary-value-param)
  nb::set_leak_warnings(false);  // A daemon thread may well hold a connection when the interpreter exits.
  Py_AtExit(io::FreezeForExit);  // Before the exit handlers of libraries that are loaded later, such as CUDA.
  Classes::Get();
  DefineViews(module);
  BindDeviceMemory(module);
  BindCoding(module);

  module.attr("MAX_KEYS") = kMaxKeysPerCall;
  module.def("variable", &FromEnvironment);
  module.def("user_at_other_end", &io::UserAtOtherEnd);
  module.def("check_pool", [](const std::string& address, const std::string& name_space) {
    for (const Status& status : {ParsePoolAddress(address).status(), CheckNamespace(name_space)}) {
      if (!status.ok()) Raise(status);
    }
  });

  nb::class_<BellHandle>(module, "Bell")
      .def(nb::init<>())
      .def("fileno", [](BellHandle& self) { return self.bell->fileno(); })
      .def("take", [](BellHandle& self) { return self.bell->Take(); });

  nb::class_<Destination>(module, "Destination").def(nb::init<nb::object>());

  nb::class_<Call>(module, "Call")
      .def_prop_ro("refused", &Call::refused)
      .def_prop_ro("done", &Call::done)
      .def("wait", &Call::Wait)
      .def("wait_for_news", &Call::WaitForNews)
      .def("ring_on_news",
           [](Call& self, BellHandle& handle, uint64_t ticket) { self.RingOnNews(handle.bell, ticket); })
      .def("take_progress", &Call::TakeProgress)
      .def("result", &Call::result);

  DefineConnection(module);
  DefineCaller(module);
}

}  // namespace rangewell::python
