#include "answers.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "base/limits.h"
#include "base/time.h"

namespace rangewell::python {
namespace {

// Work is counted in bytes of attributes copied.
constexpr size_t kWorkAtATime = 4 * kMiB;
constexpr size_t kWorkPerObject = 4 * kKiB;
constexpr size_t kWorkPerRepeat = 256;

nb::object ToPython(bool yes) { return nb::bool_(yes); }

nb::object ToPython(const Explanation& found) {
  const auto seconds = [](std::optional<Duration> span) {
    return span ? nb::cast(Seconds(*span)) : nb::none();
  };
  nb::dict tiers;
  Duration pinned_for{};
  for (const Explanation::Holder& holder : found.holders) {
    tiers[nb::cast(holder.address)] = std::string(ToString(holder.tier));
    pinned_for = std::max(pinned_for, holder.pinned_for);
  }
  const nb::object reason = found.present ? nb::none() : nb::cast(std::string(ToString(found.reason)));
  return Classes::Get().explanation(found.present, found.size, tiers, Seconds(pinned_for), seconds(found.ttl),
                                    reason, seconds(found.gone_for));
}

nb::object ToPython(const ObjectInfo& info) {
  const nb::bytes attributes(info.attributes.data(), info.attributes.size());
  return Classes::Get().object_info(info.size, info.version.ToString(), info.holders, attributes);
}

size_t WorkFor(const ObjectInfo& info) { return kWorkPerObject + info.attributes.size(); }
size_t WorkFor(const Explanation&) { return kWorkPerObject; }
size_t WorkFor(bool) { return kWorkPerRepeat; }

}  // namespace

template <typename T>
nb::object Answers<T>::TakeSome() {
  nb::list answers;
  Status failure;
  nb::object exception;  // Keys that failed alike share it.
  for (size_t work = 0; taken_ < results_.size() && work < kWorkAtATime; ++taken_) {
    const Result<T> info = std::move(results_[taken_]);
    if (info.ok()) {
      answers.append(ToPython(*info));
      work += WorkFor(*info);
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

template class Answers<ObjectInfo>;
template class Answers<Explanation>;
template class Answers<bool>;

nb::object ToReport(const Result<ResizeReport>& report) {
  if (!report.ok()) return ToException(report.status());
  nb::dict fields;
  fields["memory_before"] = report->memory_before;
  fields["memory"] = report->memory;
  const auto add = [&](const std::string& name, const ResizeReport::Amount& amount) {
    fields[name.c_str()] = amount.replicas;
    fields[(name + "_bytes").c_str()] = amount.bytes;
  };
  add("moved", report->moved);
  add("shed", report->shed);
  add("left_on_disk", report->left_on_disk);
  add("evicted", report->evicted);
  return fields;
}

}  // namespace rangewell::python
