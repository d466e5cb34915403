#include "arguments.h"

#include <nanobind/ndarray.h>

#include <algorithm>

#include "base/limits.h"
#include "base/time.h"
#include "tensors.h"

namespace rangewell::python {
namespace {

constexpr double kLongestTimeout = 24 * 3600;  // What math.inf comes to.

uint64_t ToCount(nb::handle value, const char* what) {
  const nb::object integer = nb::steal(PyNumber_Index(value.ptr()));
  const size_t count = integer.is_valid() ? PyLong_AsSize_t(integer.ptr()) : SIZE_MAX;
  if (count == SIZE_MAX && PyErr_Occurred() != nullptr) {
    PyErr_Clear();
    RaiseInvalid(std::string(what) + " must be an integer from 0 to 2**64 - 1, not " +
                 nb::repr(value).c_str());
  }
  return count;
}

Range FromStrided(nb::handle range) {
  const auto field = [&](const char* name) { return ToCount(range.attr(name), name); };
  return {field("offset"), field("length"), field("stride"), field("count")};
}

Range ToRange(nb::handle range) {
  if (range.type().is(Classes::Get().strided)) return FromStrided(range);
  const nb::object fields = nb::steal(PySequence_Tuple(range.ptr()));
  const Py_ssize_t count = fields.is_valid() ? PyTuple_Size(fields.ptr()) : 0;
  if (count != 2 && count != 4) {
    PyErr_Clear();
    RaiseInvalid(std::string("each range must be (offset, length) or (offset, length, stride, count), not ") +
                 nb::repr(range).c_str());
  }
  const auto field = [&](int i, const char* name) { return ToCount(PyTuple_GetItem(fields.ptr(), i), name); };
  if (count == 2) return {field(0, "offset"), field(1, "length")};
  return {field(0, "offset"), field(1, "length"), field(2, "stride"), field(3, "count")};
}

void CheckRangeCount(size_t count) {
  if (count > kMaxRangesPerRead) RaiseTooMany("ranges", kMaxRangesPerRead);
}

}  // namespace

std::optional<std::vector<Range>> FromTable(nb::handle ranges, Pace& pace) {
  nb::ndarray<const int64_t, nb::ndim<2>, nb::c_contig, nb::device::cpu> table;
  if (nb::isinstance<nb::list>(ranges) || !nb::try_cast(WithStrides(ranges), table, /*convert=*/false))
    return std::nullopt;
  const size_t columns = table.shape(1);
  if (columns != 2 && columns != 4) return std::nullopt;
  CheckRangeCount(table.shape(0));
  std::vector<Range> converted;
  converted.reserve(table.shape(0));
  for (size_t i = 0; i < table.size(); i += columns) {
    pace.Step();
    const auto* row = reinterpret_cast<const uint64_t*>(table.data() + i);
    if (std::any_of(row, row + columns, [](uint64_t cell) { return cell > INT64_MAX; })) return std::nullopt;
    converted.push_back(columns == 2 ? Range{row[0], row[1]} : Range{row[0], row[1], row[2], row[3]});
  }
  return converted;
}

std::string TypeName(nb::handle value) { return nb::inst_name(value).c_str(); }

std::string ToKey(nb::handle key) {
  if (nb::isinstance<nb::bytes>(key)) return ToAttributes(key);
  if (!nb::isinstance<nb::str>(key)) RaiseInvalid("a key must be str or bytes, not " + TypeName(key));
  Py_ssize_t size = 0;
  const char* text = PyUnicode_AsUTF8AndSize(key.ptr(), &size);
  if (text == nullptr) throw nb::python_error();
  return {text, static_cast<size_t>(size)};
}

std::string ToAttributes(nb::handle attributes) {
  if (PyObject_CheckBuffer(attributes.ptr()) == 0) {
    RaiseInvalid("attributes must be bytes, not " + TypeName(attributes));
  }
  const nb::bytes bytes(attributes);
  return {bytes.c_str(), bytes.size()};
}

uint32_t ToReplicas(nb::handle replicas) {
  if (replicas.is_none()) return 0;
  const uint64_t count = ToCount(replicas, "replicas");
  if (count == 0 || count > kMaxReplicas)
    RaiseInvalid("replicas must be 1 to " + std::to_string(kMaxReplicas) +
                 ", or None for the pool's default");
  return static_cast<uint32_t>(count);
}

std::optional<uint64_t> ToQuota(nb::handle size) {
  return size.is_none() ? std::nullopt : std::optional(ToCount(size, "a quota in bytes"));
}

uint64_t ToSize(nb::handle size) { return ToCount(size, "a size in bytes"); }

Duration ToTimeout(nb::handle seconds) {
  double value = 0;
  if (!nb::try_cast(seconds, value) || !(value >= 0)) {
    RaiseInvalid(std::string("timeout must be a number of seconds, not ") + nb::repr(seconds).c_str());
  }
  return FromSeconds(std::min(value, kLongestTimeout));
}

std::optional<Duration> ToTtl(nb::handle seconds) {
  if (seconds.is_none()) return std::nullopt;
  const double value = PyBool_Check(seconds.ptr()) ? 0 : PyFloat_AsDouble(seconds.ptr());
  if (!(value > 0 && value <= Seconds(kMaxTtl))) {
    PyErr_Clear();
    RaiseInvalid("a ttl must be None, or seconds above 0 and up to " + std::to_string(kMaxTtl.count()) +
                 " days, not " + nb::repr(seconds).c_str());
  }
  return std::max<Duration>(FromSeconds(value), 1ns);
}

std::optional<std::chrono::system_clock::time_point> ToDate(nb::handle seconds) {
  if (seconds.is_none()) return std::nullopt;
  const double value = PyBool_Check(seconds.ptr()) ? -1 : PyFloat_AsDouble(seconds.ptr());
  if (!(value >= 0 && value < Seconds(Duration::max()))) {
    PyErr_Clear();
    RaiseInvalid(std::string("as_of must be None, or a value of time.time(), not ") +
                 nb::repr(seconds).c_str());
  }
  return std::chrono::system_clock::time_point(FromSeconds(value));
}

Duration ToPinTime(nb::handle seconds) {
  const double value = PyBool_Check(seconds.ptr()) ? -1 : PyFloat_AsDouble(seconds.ptr());
  if (!(value >= 0 && value <= Seconds(kMaxPin))) {
    PyErr_Clear();
    RaiseInvalid("a pin lasts for 0 seconds to " + std::to_string(kMaxPin.count()) + " days, not " +
                 nb::repr(seconds).c_str());
  }
  return value > 0 ? std::max<Duration>(FromSeconds(value), 1ns) : 0s;
}

std::vector<std::string> ToKeys(nb::handle keys, Pace& pace) {
  if (nb::isinstance<nb::str>(keys)) RaiseInvalid("expected a list of keys, not one key");
  if (pace.WillIterate(keys) > kMaxKeysPerCall) RaiseTooMany("keys", kMaxKeysPerCall);
  std::vector<std::string> names;
  for (const nb::handle key : keys) {
    if (names.size() == kMaxKeysPerCall) RaiseTooMany("keys", kMaxKeysPerCall);
    names.push_back(ToKey(key, pace));
  }
  return names;
}

std::optional<Version> ToVersion(nb::handle version) {
  if (version.is_none()) return std::nullopt;
  const auto parsed = nb::isinstance<nb::str>(version) ? Version::Parse(ToKey(version)) : std::nullopt;
  if (!parsed)
    RaiseInvalid(std::string("version must come from stat(), not be ") + nb::repr(version).c_str());
  return parsed;
}

std::vector<Range> ToRanges(nb::handle ranges, Pace& pace) {
  if (ranges.type().is(Classes::Get().strided)) return {FromStrided(ranges)};
  if (auto table = FromTable(ranges, pace)) return *std::move(table);
  if (!nb::isinstance<nb::iterable>(ranges)) {
    RaiseInvalid("ranges must be a list of (offset, length), not " + TypeName(ranges));
  }
  const size_t count = pace.WillIterate(ranges);
  CheckRangeCount(count);
  std::vector<Range> converted;
  converted.reserve(count);
  for (const nb::handle range : ranges) {
    pace.Step();
    CheckRangeCount(converted.size() + 1);
    if (PySequence_Check(range.ptr()) == 0 && !range.type().is(Classes::Get().strided))
      pace.WillIterate(range);
    Append(converted, ToRange(range), kMaxRangesPerRead);
  }
  return converted;
}

std::string ToKey(nb::handle key, Pace& pace) {
  std::string name = ToKey(key);
  pace.Step(4 + name.size() / 64);
  return name;
}

}  // namespace rangewell::python
