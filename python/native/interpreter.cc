#include "interpreter.h"

#include <cxxabi.h>
#include <pthread.h>
#include <unistd.h>

#include <cctype>

namespace rangewell::python {
namespace {

uint64_t forks = 0;  // Written only in a new child, which has one thread.

nb::object ErrorClass(const char* name) {
  static const nb::handle errors = nb::module_::import_("rangewell._errors").release();
  return errors.attr(name);
}

}  // namespace

void WithoutGil(const std::function<void()>& work) {
  PyThreadState* const state = PyEval_SaveThread();
  work();
  try {
    PyEval_RestoreThread(state);
  } catch (const abi::__forced_unwind&) {
    // An exiting interpreter ends its daemon threads this way. Unwinding further would free Python objects
    // without the lock, so the thread waits here for the process to end.
    for (;;) pause();
  }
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

const Classes& Classes::Get() {
  static const Classes classes = [] {
    const nb::module_ types = nb::module_::import_("rangewell._types");
    const auto keep = [&](const char* name) { return nb::object(types.attr(name)).release(); };
    return Classes{keep("ObjectInfo"), keep("Pieces"), keep("Strided"), keep("give_way")};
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
  return ErrorClass(name.c_str())(message);
}

void Raise(const Status& status) {
  const nb::object exception = ToException(status);
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

}  // namespace rangewell::python
