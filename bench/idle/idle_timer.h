// Times single puts and reads on an idle pool, each followed by bare TCP with as many bytes on the same
// paths. Every node's host must run a BareTcpServer.
#pragma once

#include <functional>
#include <map>

#include "common/contents.h"
#include "common/report.h"
#include "idle/bare_tcp.h"
#include "rangewell/client.h"

namespace rangewell::bench {

class IdleTimer {
 public:
  struct Options {
    uint64_t put_bytes = 0;
    uint64_t read_bytes = 0;  // Taken from the starts of the object's 80 layers.
    int reads_per_put = 3;
    double timeout = 30;
    uint16_t tcp_port = kBareTcpPort;
    // If the network can tell: how many bytes have crossed between zones so far.
    std::function<uint64_t()> bytes_between_zones = {};
  };
  // Names the row of the report that an object with these holders belongs in, or none to skip the object.
  using RowOf = std::function<std::optional<std::string>(const std::vector<std::string>& holders)>;

  IdleTimer(Client& client, Options options);

  // Puts a new object, reads it several times, and removes it. The pool chooses where it goes.
  void TimeOneObject(uint32_t replicas, const RowOf& row_of);

  size_t ObjectsIn(const std::string& row) const {
    return rows_.contains(row) ? rows_.at(row).puts.size() : 0;
  }

  // The rows as "idle", and the worst of their ratios. A ratio is of medians.
  Report Summary() const;

 private:
  struct Row {
    std::vector<double> round_trips;  // To the holders of its latest object, shortest first.
    std::vector<double> puts, bare_puts, reads, bare_reads;
    uint64_t read_bytes_between_zones = 0;
  };

  void TimeRead(const std::string& key, const Contents& contents, Row& row);
  void NoteFailure(const Status& status);

  Client& client_;
  const Options options_;
  const uint64_t nonce_ = NewNonce();
  const Range range_;
  std::vector<std::byte> object_, answer_;
  BareTcpClient tcp_;
  uint64_t objects_ = 0;
  std::map<std::string, Row> rows_;
  std::vector<std::string> failures_;
  uint64_t wrong_ = 0;
};

}  // namespace rangewell::bench
