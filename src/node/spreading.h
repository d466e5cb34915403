// The three ways of serving a hot object, side by side so that they can be measured.
#pragma once

#include <cstdlib>
#include <string_view>

namespace rangewell::node {

enum class Spreading {
  kNone,   // Readers balance over the replicas that there are.
  kWhole,  // Further nodes copy the whole object, and serve it once they have it all.
  kParts,  // Further nodes pull the parts being read, and pass each on at once.
};

// From SPREADING: none, whole or parts.
inline Spreading ChosenSpreading() {
  static const std::string_view name = std::getenv("SPREADING") ?: "parts";
  return name == "none" ? Spreading::kNone : name == "whole" ? Spreading::kWhole : Spreading::kParts;
}

}  // namespace rangewell::node
