// The pool's secrets, which only its servers have.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "access/token.h"

namespace rangewell::access {

class Secrets {
 public:
  // Each line is a secret, `pool ID` or `revoke NAME...`, and a comment follows '#'. The first secret issues
  // tokens, and those of every secret are accepted, which is what lets one be replaced. An error never quotes
  // `text`.
  static Result<Secrets> Parse(std::string_view text);
  static std::string NewSecret() { return RandomHex(32); }

  uint64_t pool_id() const { return pool_id_; }  // 0 if no line names one.

  // For a `text` that Parse refuses. It takes whatever may have been meant as a revocation, wherever on a
  // line that begins: one may have been appended where a newline was missing.
  void AddPossibleRevocationsOf(std::string_view text);

  Result<Token> Issue(std::string name, Right right, std::vector<std::string> name_spaces) const;
  Token IssueForServer() const;

  // The key that an honest holder of the claims in `text` has, and what to allow whoever proves it.
  struct Expected {
    std::string key;
    Grant grant;
  };
  Result<Expected> Expect(std::string_view text) const;

  // Whether there may be a token that `earlier` accepts and these do not.
  bool RevokesTokensOf(const Secrets& earlier) const;

 private:
  struct Secret {
    std::string id;
    std::string text;
  };

  Secrets() = default;

  std::vector<Secret> secrets_;
  std::set<std::string> revoked_;
  uint64_t pool_id_ = 0;
};

}  // namespace rangewell::access
