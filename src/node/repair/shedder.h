// Asks keepers about the spares that the Store has offered, and gives it their answers.
#pragma once

#include <map>

#include "node/store/spare_offers.h"
#include "transfer/jobs/node_request.h"

namespace rangewell::node {

// Each keeper has one question at a time, so the batches grow with the load.
class Shedder {
 public:
  // After this long nobody waits for a keeper's answer, or offers it more, until it has answered.
  static constexpr Duration kSilentAfter = 100ms;

  // `on_news` is called when some offers have ended, in whatever way.
  Shedder(io::Loop& loop, access::CredentialsPtr credentials, size_t max_connections, Store& store,
          io::Callback on_news);

  void Ask(const std::string& keeper);

 private:
  // It lasts while the keeper has a question, or spares in doubt.
  struct Exchange {
    std::unique_ptr<transfer::NodeRequest> question;
    std::unique_ptr<io::Timer> timer;
    int pauses = 0;            // In this question.
    Time doubts_end = kNever;  // With the first answer from then on.
  };

  void Send(const std::string& keeper, std::vector<Spare> spares);
  void Silent(const std::string& keeper);
  void Answered(const std::string& keeper, const std::vector<Spare>& spares, Time asked,
                const wire::Response* response);

  io::Loop& loop_;
  Store& store_;
  io::Callback on_news_;
  transfer::ConnectionPool connections_;
  std::map<std::string, Exchange> exchanges_;
};

}  // namespace rangewell::node
