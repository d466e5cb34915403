// What a finished call gives Python: its value, or the exception to raise.
#pragma once

#include <memory>
#include <vector>

#include "call.h"
#include "rangewell/client.h"

namespace rangewell::python {

nb::object ToPython(const Status& status);
nb::object ToPython(const Result<bool>& result);
nb::object ToPython(const Result<uint64_t>& result);
nb::object ToPython(const Result<ListPage>& page);
nb::object ToPython(const std::vector<Result<bool>>& results);
nb::object ToPython(const device::ReadOutcome& outcome);

template <typename T>
Client::Done<T> DeliverTo(std::shared_ptr<Mailbox> mailbox) {
  return [mailbox = std::move(mailbox)](T value) {
    mailbox->Finish([value = std::move(value)] { return ToPython(value); });
  };
}

}  // namespace rangewell::python
