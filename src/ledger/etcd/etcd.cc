#include "ledger/etcd/etcd.h"

#include <boost/asio/co_spawn.hpp>

#include "base/values.h"
#include "ledger/etcd/etcd_identity.h"
#include "ledger/etcd/etcd_space.h"
#include "ledger/etcd/etcd_vetting.h"
#include "ledger/worker.h"

namespace rangewell::ledger {
namespace {

namespace asio = boost::asio;

// However slow etcd has been, renewals must leave a frozen member while their server is still confirmed.
constexpr Duration kLongestUrgentWait = 200ms;
constexpr Duration kLongestBulkWait = 500ms;

class Etcd final : public Backend {
 public:
  Etcd(const std::vector<etcd::Address>& members, Duration compaction_period)
      : urgent_(members, kLongestUrgentWait),
        bulk_(members, kLongestBulkWait),
        space_(bulk_.worker.context(), bulk_.cluster, members, compaction_period),
        vetting_(bulk_.worker.context(), members) {}
  ~Etcd() override { bulk_.worker.Stop(); }

  void Apply(Transaction transaction, Deadline deadline, std::function<void(Commit)> done) override {
    IoThread& io_thread = transaction.urgent ? urgent_ : bulk_;
    io_thread.Run(io_thread.cluster.Call(etcd::TransactionRequest(transaction), deadline),
                  [done](std::optional<etcd::Reply> reply) {
                    if (!reply || reply->too_large) return done({.too_large = reply.has_value()});
                    done({reply->succeeded ? Outcome::kCommitted : Outcome::kRefused, reply->page.revision});
                  });
  }

  void Read(Scan scan, Deadline deadline, std::function<void(std::optional<Page>)> done) override {
    IoThread& io_thread = scan.urgent ? urgent_ : bulk_;
    asio::awaitable<std::optional<etcd::Reply>> call =
        scan.with_identity ? io_thread.identifier.Read(etcd::ScanRequest(scan), deadline)
                           : io_thread.cluster.Call(etcd::ScanRequest(scan), deadline);
    io_thread.Run(std::move(call), [done](std::optional<etcd::Reply> reply) {
      done(reply ? std::optional(std::move(reply->page)) : std::nullopt);
    });
  }

  Space space() const override { return space_.space(); }
  int CallsFor(const Scan& scan) const override {
    return scan.with_identity ? etcd::Identifier::kMaxCalls : 1;
  }

 private:
  struct IoThread {
    IoThread(const std::vector<etcd::Address>& members, Duration longest_usual_wait)
        : cluster(worker.context(), members, longest_usual_wait) {}
    ~IoThread() { worker.Stop(); }

    void Run(asio::awaitable<std::optional<etcd::Reply>> call,
             std::function<void(std::optional<etcd::Reply>)> done) {
      asio::co_spawn(worker.context(), std::move(call),
                     [done = std::move(done)](const std::exception_ptr&, std::optional<etcd::Reply> reply) {
                       done(std::move(reply));
                     });
    }

    Worker worker;
    etcd::Cluster cluster;
    etcd::Identifier identifier{cluster};
  };

  IoThread urgent_;
  IoThread bulk_;
  etcd::SpaceKeeper space_;
  etcd::Vetting vetting_;
};

}  // namespace

Result<std::unique_ptr<Backend>> OpenEtcd(const EtcdOptions& options) {
  std::vector<etcd::Address> members;
  for (const std::string& member : options.members) {
    const Result<HostAndPort> parsed = ParseAddress(member);
    if (!parsed.ok()) return parsed.status();
    etcd::Address& address = members.emplace_back(etcd::Address{{parsed->host, parsed->port}});
    address.credentials = options.credentials;
    if (options.members.size() > 1) address.standing = std::make_shared<etcd::Standing>();
  }
  if (members.empty()) return Status(Code::kInvalid, "an etcd ledger needs at least one HOST:PORT");
  return std::unique_ptr<Backend>(std::make_unique<Etcd>(members, options.compaction_period));
}

}  // namespace rangewell::ledger
