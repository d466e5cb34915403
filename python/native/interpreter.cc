#include "interpreter.h"

#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <cctype>
#include <vector>

// Before 3.14, an exiting interpreter ends a daemon thread by unwinding its stack, as soon as the thread asks
// for the GIL. That can be inside any Python code that this module calls, such as an iterator or a tensor's
// __dlpack__. Our destructors would then free Python objects without the GIL, and a noexcept function would
// abort. The unwinder asks this routine about each C++ frame before it runs anything there, and the linker
// puts ours in place of the usual one for this module alone. The thread waits for the process to end.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
_Unwind_Reason_Code __real___gxx_personality_v0(int, _Unwind_Action, _Unwind_Exception_Class,
                                                _Unwind_Exception*, _Unwind_Context*);

_Unwind_Reason_Code __wrap___gxx_personality_v0(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind, _Unwind_Exception* exception,
                                                _Unwind_Context* context) {
  while ((actions & _UA_FORCE_UNWIND) != 0) pause();
  return __real___gxx_personality_v0(version, actions, kind, exception, context);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace rangewell::python {
namespace {

uint64_t forks = 0;  // Written only in a new child, which has one thread.

nb::object ErrorClass(const char* name) { return Classes::Get().errors.attr(name); }

}  // namespace

void WithoutGil(const std::function<void()>& work) {
  const nb::gil_scoped_release released;
  work();
}

Birthplace::Birthplace() : forks_(forks) {
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

bool Birthplace::forked() const { return forks_ != forks; }

void Birthplace::RaiseIfForked() const {
  if (!forked()) return;
  PyErr_SetString(ErrorClass("Error").ptr(),
                  "this connection was made before a fork and cannot be used in the child; "
                  "call rangewell.connect() again there");
  throw nb::python_error();
}

void Abandon(std::shared_ptr<const void> inherited) {
  static auto* const abandoned = new std::vector<std::shared_ptr<const void>>;
  abandoned->push_back(std::move(inherited));
}

const Classes& Classes::Get() {
  static const Classes classes = [] {
    const nb::module_ types = nb::module_::import_("rangewell._types");
    const auto keep = [&](const char* name) { return nb::object(types.attr(name)).release(); };
    return Classes{keep("ObjectInfo"), keep("Explanation"),
                   keep("Pieces"),     keep("Strided"),
                   keep("give_way"),   nb::module_::import_("rangewell._errors").release()};
  }();
  return classes;
}

nb::object ToException(const Status& status) {
  // A message may quote a key, which need not be UTF-8.
  const nb::object message =
      nb::steal(PyUnicode_DecodeUTF8(status.message().data(), status.message().size(), "backslashreplace"));
  if (status.code() == Code::kInvalid) return nb::handle(PyExc_ValueError)(message);
  std::string name(ToString(status.code()));
  name[0] = static_cast<char>(std::toupper(name[0]));
  nb::object exception = ErrorClass(name.c_str())(message);
  if (status.miss_reason() != MissReason::kUnknown) {
    const std::string_view reason = ToString(status.miss_reason());
    exception.attr("reason") = nb::str(reason.data(), reason.size());
  }
  return exception;
}

void RaiseClosed() {
  PyErr_SetString(ErrorClass("Closed").ptr(), "this connection has been closed");
  throw nb::python_error();
}

void Raise(const Status& status) {
  const nb::object exception = ToException(status);
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

}  // namespace rangewell::python
