#include "outcomes.h"

#include "client/operations/put/batch.h"

namespace rangewell::python {

nb::object ToPython(const Status& status) {
  if (!status.ok()) return ToException(status);
  return nb::none();
}

nb::object ToPython(const Result<bool>& result) {
  if (!result.ok()) return ToException(result.status());
  return nb::bool_(*result);
}

nb::object ToPython(const Result<uint64_t>& result) {
  if (!result.ok()) return ToException(result.status());
  return nb::int_(*result);
}

nb::object ToPython(const Result<ListPage>& page) {
  if (!page.ok()) return ToException(page.status());
  nb::list keys;
  for (const ListedObject& object : page->objects) {
    const std::string& key = object.key;
    const nb::object text = nb::steal(PyUnicode_FromStringAndSize(key.data(), std::ssize(key)));
    PyErr_Clear();
    text.is_valid() ? keys.append(text) : keys.append(nb::bytes(key.data(), key.size()));
  }
  return nb::make_tuple(keys, nb::bytes(page->next.data(), page->next.size()));
}

// Only a call that was invalid as a whole, and so changed nothing, raises.
nb::object ToPython(const std::vector<Result<bool>>& results) {
  if (!results.empty() && client::IsMalformedObject(results[0].status()))
    return ToException(results[0].status());
  nb::list outcomes;
  const Status* failure = nullptr;
  nb::object exception;  // Keys that failed alike share it.
  for (const Result<bool>& result : results) {
    const Status& status = result.status();
    if (!result.ok() &&
        (failure == nullptr || status.code() != failure->code() || status.message() != failure->message())) {
      failure = &status;
      exception = ToException(status);
    }
    outcomes.append(result.ok() ? nb::bool_(*result) : exception);
  }
  return outcomes;
}

nb::object ToPython(const device::ReadOutcome& outcome) {
  nb::object result = ToPython(outcome.status);
  if (!outcome.status.ok()) result.attr("complete_objects") = outcome.complete_objects;
  return result;
}

}  // namespace rangewell::python
