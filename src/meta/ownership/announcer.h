// Tells other meta servers of a change of quotas.
#pragma once

#include <map>
#include <vector>

#include "meta/ownership/membership.h"
#include "wire/caller.h"

namespace rangewell::meta {

class Announcer {
 public:
  static constexpr Duration kTimeout = 1s;

  Announcer(io::Loop& loop, access::CredentialsPtr credentials, const Membership& membership)
      : loop_(loop), credentials_(std::move(credentials)), membership_(membership), timer_(loop.NewTimer()) {}

  // `read` is called only if the server there has read that revision of the quotas.
  void TellOfQuotas(const std::string& address, uint64_t revision, io::Callback read);

 private:
  struct Peer {
    std::unique_ptr<wire::Caller> caller;
    wire::Message call;
    std::vector<io::Callback> waiting;
    Time last_told;
  };

  void Flush();

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  const Membership& membership_;
  std::map<std::string, Peer> peers_;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace rangewell::meta
