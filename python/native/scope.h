// Keeps a method of a pool from raising while the library can still reach the caller's memory, or
// begin a change.
//
// Python code cannot promise that: Ctrl-C may come between any two bytecodes, those of a `finally` included.
// So each method runs inside `with Scope(connection) as caller`, and starts its calls through that caller,
// which notes them here in the same native step. Leaving the block ends or awaits them, in native code too.
// Should an interrupt ever skip `__exit__`, the destructor waits instead. Only the interpreter's own stack
// refers to the Scope, and unlike a frame's variables that is cleared before an exception leaves the frame.
#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "call.h"

namespace rangewell::python {

// The GIL guards it.
class Scope {
 public:
  // It expires when the scope ends.
  struct Calls {
    std::vector<std::shared_ptr<Mailbox>> borrowers;  // Of the caller's memory.
    std::optional<std::stop_source> changes;
  };

  explicit Scope(nb::object connection) : connection_(std::move(connection)) {}
  Scope(const Scope&) = delete;
  ~Scope() { End(); }

  const nb::object& connection() const { return connection_; }
  std::weak_ptr<Calls> calls() const { return calls_; }

  void End() {
    if (!calls_ || birthplace_.forked()) return;
    Calls calls = std::move(*std::exchange(calls_, nullptr));
    if (calls.changes) calls.changes->request_stop();
    for (const auto& mailbox : calls.borrowers) mailbox->AwaitEnd();
  }

 private:
  const nb::object connection_;
  Birthplace birthplace_;
  std::shared_ptr<Calls> calls_ = std::make_shared<Calls>();
};

}  // namespace rangewell::python
