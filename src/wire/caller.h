// Calls to one meta server, many at a time over one connection, which is opened when it is needed.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "access/token_watch.h"
#include "wire/channel.h"

namespace rangewell::wire {

class Caller {
 public:
  // Is given null if no answer came. The call may have been carried out all the same.
  using Done = std::function<void(Message* answer)>;

  // `on_news` is given what the server says unasked.
  Caller(io::Loop& loop, access::CredentialsPtr credentials, std::string address,
         std::function<void(Message&)> on_news = {})
      : loop_(loop),
        credentials_(std::move(credentials)),
        address_(std::move(address)),
        on_news_(std::move(on_news)) {}

  // `done` never runs inside this call, nor after the Caller is destroyed.
  void Call(Message& call, Duration timeout, Done done);
  // For a call that has been made, and may be made twice. While it has no answer, it is repeated this often
  // on a new connection, since a name may lead to other servers. The first stays, in case its server is only
  // slow.
  void RepeatOnNewConnections(const Message& call, Duration every);

  // Closes the connection, and fails the calls that are waiting.
  void HangUp(const std::string& why);

  // Since when the server has left every call unanswered, or kNever.
  Time silent_since() const { return silent_since_; }
  // Whether one of those calls has run out of time. They may all have been refused at once.
  bool timed_out() const { return timed_out_; }
  // Whether they last failed since its host said that nothing listens there.
  bool nobody_listens() const { return nobody_listens_; }
  const std::string& address() const { return address_; }
  const std::string& last_error() const { return last_error_; }
  // Whether the last calls to fail did so over credentials. Then they were not carried out.
  bool denied() const { return denied_; }

 private:
  struct Waiting {
    Done done;
    std::unique_ptr<io::Timer> timer;
    std::unique_ptr<io::Timer> repeat = nullptr;
  };

  void Open();
  void Answered(Message& answer);
  void TimedOut(uint64_t id);

  io::Loop& loop_;
  access::CredentialsPtr credentials_;
  std::string address_;
  std::function<void(Message&)> on_news_;
  access::TokenWatch token_{credentials_};
  std::unique_ptr<Channel> channel_;
  uint64_t token_of_channel_ = 0;
  // The channel of an earlier token, until the calls that were sent on it have ended.
  std::unique_ptr<Channel> retired_;
  uint64_t last_retired_id_ = 0;
  std::map<uint64_t, Waiting> waiting_;
  uint64_t last_id_ = 0;
  Time silent_since_ = kNever;
  std::string last_error_;
  bool denied_ = false;
  bool timed_out_ = false;
  bool nobody_listens_ = false;
  Lifetime lifetime_;
};

}  // namespace rangewell::wire
