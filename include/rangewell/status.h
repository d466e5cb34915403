// How a call ended. Nothing in Rangewell's API throws.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace rangewell {

enum class Code {
  kOk,
  kMiss,         // The pool does not hold the object, or not the version asked for. Recompute it.
  kBusy,         // Refused at once because of load. Nothing changed.
  kTimeout,      // The deadline passed. A put or a remove may still take effect.
  kUnavailable,  // A server that the call needs is away. A put or a remove may still take effect.
  kCorrupt,      // Every replica is damaged in its holder's memory, or a put's bytes failed their check.
  kDenied,       // The token does not allow the call.
  kInvalid,      // Bad input. Nothing changed.
};

std::string_view ToString(Code code);

// Why an object is a miss.
enum class MissReason {
  kUnknown,   // It was never stored, or the pool no longer knows what became of it.
  kEvicted,   // For room, or for a quota.
  kExpired,   // Its ttl has passed.
  kRemoved,   // By a remove or a clear.
  kNodeLost,  // A node that should have it has failed, is away, or has found its replica damaged.
};

std::string_view ToString(MissReason reason);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Code code, std::string message) : code_(code), message_(std::move(message)) {}
  Status(MissReason reason, std::string message)
      : code_(Code::kMiss), miss_reason_(reason), message_(std::move(message)) {}

  bool ok() const { return code_ == Code::kOk; }
  Code code() const { return code_; }
  MissReason miss_reason() const { return miss_reason_; }  // For kMiss.
  const std::string& message() const { return message_; }
  std::string ToString() const;

 private:
  Code code_ = Code::kOk;
  MissReason miss_reason_ = MissReason::kUnknown;
  std::string message_;
};

// A value, or the Status that says why there is none.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}          // NOLINT(google-explicit-constructor)
  Result(Status status) : status_(std::move(status)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }
  T& operator*() { return value_.value(); }
  const T& operator*() const { return value_.value(); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace rangewell
