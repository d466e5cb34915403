// Keeps a method of a pool from raising while the library can still reach the caller's memory.
//
// Python code cannot promise that: Ctrl-C may come between any two bytecodes, those of a `finally` included.
// So each method runs inside `with Scope(connection) as caller`, and starts its calls through that caller,
// which notes them here in the same native step. Leaving the block waits for them, in native code as well.
// Should an interrupt ever skip `__exit__`, the destructor waits instead. Only the interpreter's own stack
// refers to the Scope, and unlike a frame's variables that is cleared before an exception leaves the frame.
#pragma once

#include <memory>
#include <vector>

#include "call.h"

namespace rangewell::python {

// The GIL guards it.
class Scope {
 public:
  // The calls that have borrowed the caller's memory. It expires when the scope ends.
  using Borrowers = std::vector<std::shared_ptr<Mailbox>>;

  explicit Scope(nb::object connection) : connection_(std::move(connection)) {}
  Scope(const Scope&) = delete;
  ~Scope() { End(); }

  const nb::object& connection() const { return connection_; }
  std::weak_ptr<Borrowers> borrowers() const { return borrowers_; }

  void End() {
    if (!borrowers_ || birthplace_.forked()) return;
    const Borrowers borrowers = std::move(*std::exchange(borrowers_, nullptr));
    for (const auto& mailbox : borrowers) mailbox->AwaitEnd();
  }

 private:
  const nb::object connection_;
  Birthplace birthplace_;
  std::shared_ptr<Borrowers> borrowers_ = std::make_shared<Borrowers>();
};

}  // namespace rangewell::python
