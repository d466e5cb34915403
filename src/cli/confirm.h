#pragma once

#include <unistd.h>

#include <iostream>
#include <string>

#include "cli/remark.h"
#include "rangewell/status.h"

namespace rangewell::cli {

// Asks on the terminal, and fails with `refusal` unless the answer is yes.
inline Status Confirm(const std::string& question, const std::string& refusal) {
  if (isatty(STDIN_FILENO) == 0) return {Code::kInvalid, "there is no terminal to confirm on: add --yes"};
  Remark("{} [y/N] ", question);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "Y" || answer == "yes" ? Status() : Status(Code::kInvalid, refusal);
}

}  // namespace rangewell::cli
