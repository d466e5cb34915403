#include "answers.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "base/limits.h"

namespace rangewell::python {
namespace {

// Work is counted in bytes of attributes copied.
constexpr size_t kWorkAtATime = 4 * kMiB;
constexpr size_t kWorkPerObject = 4 * kKiB;
constexpr size_t kWorkPerRepeat = 256;

}  // namespace

nb::object Answers::TakeSome() {
  nb::list answers;
  Status failure;
  nb::object exception;  // Keys that failed alike share it.
  for (size_t work = 0; taken_ < results_.size() && work < kWorkAtATime; ++taken_) {
    const Result<ObjectInfo> info = std::move(results_[taken_]);
    if (info.ok()) {
      const nb::bytes attributes(info->attributes.data(), info->attributes.size());
      answers.append(
          Classes::Get().object_info(info->size, info->version.ToString(), info->holders, attributes));
      work += kWorkPerObject + attributes.size();
      continue;
    }
    if (info.status().code() == Code::kInvalid) Raise(info.status());
    if (info.status().code() != failure.code() || info.status().message() != failure.message()) {
      failure = info.status();
      exception = ToException(failure);
      work += kWorkPerObject;
    }
    answers.append(exception);
    work += kWorkPerRepeat;
  }
  return nb::make_tuple(answers, results_.size() - taken_);
}

}  // namespace rangewell::python
