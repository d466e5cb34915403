// Times single puts and reads on a pool that is idle, or has only a light reader. Each is followed by bare
// TCP with as many bytes on the same paths. Every node's host must run a BareTcpServer.
#pragma once

#include <functional>
#include <map>

#include "common/contents.h"
#include "common/report.h"
#include "idle/bare_tcp.h"
#include "idle/light_reader.h"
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

  using Connect = std::function<std::unique_ptr<Client>()>;

  // `connect` makes the client that is timed, and a new one for the first read of each object.
  IdleTimer(Connect connect, Options options);

  // From now on objects are timed beside a light reader, in rows of their own.
  void StartLightReader(std::unique_ptr<Client> client) { light_.emplace(std::move(client)); }

  // Puts a new object, reads it several times, and removes it. The pool chooses where it goes.
  void TimeOneObject(uint32_t replicas, const RowOf& row_of);

  size_t ObjectsIn(const std::string& row) const {
    const auto found = rows_.find({light_.has_value(), row});
    return found == rows_.end() ? 0 : found->second.puts.ours.size();
  }

  // Appends the rows to the report's "idle", each starting with `columns`. The report's ratios become the
  // worst of any row so far, and its counts the totals. A ratio is of medians.
  void AddTo(Report& report, const Report& columns = Report::object()) const;

 private:
  struct Calls {
    std::vector<double> ours, bare;  // In seconds.
    std::vector<Sample> light;       // The light reader's reads from the same nodes, during ours.
  };
  struct Row {
    std::vector<double> round_trips;  // To the holders of its latest object, shortest first.
    Calls puts, reads, first_reads;
    uint64_t read_bytes_between_zones = 0;
  };
  struct Object {
    std::string key;
    Contents contents;
    std::vector<std::string> holders = {}, hosts = {};
  };

  // Returns the bytes that crossed between zones meanwhile.
  uint64_t TimeRead(Client& client, BareTcpClient& tcp, const Object& object, Calls& calls);
  void Note(const Status& status, double seconds);
  void AddLightReads(const Object& object, double from, double to, Calls& calls) const;

  const Connect connect_;
  const std::unique_ptr<Client> client_ = connect_();
  const Options options_;
  const uint64_t nonce_ = NewNonce();
  const Range range_;
  std::vector<std::byte> object_, answer_;
  BareTcpClient tcp_;
  uint64_t objects_ = 0;
  std::optional<LightReader> light_;
  std::map<std::pair<bool, std::string>, Row> rows_;  // By whether there was a light reader, and by name.
  std::vector<std::string> failures_;
  uint64_t wrong_ = 0, late_ = 0;
};

}  // namespace rangewell::bench
