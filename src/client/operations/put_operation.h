// One put: ask the owner where, fill the replicas, and commit.
#pragma once

#include <list>
#include <optional>
#include <set>

#include "client/operations/change_operation.h"
#include "client/operations/replica_upload.h"
#include "transfer/jobs/node_request.h"

namespace rangewell::client {

// Each attempt has a version of its own and at most one commit that can take effect, so that a late
// message from one attempt can never be mistaken for part of another.
class PutOperation final : public ChangeOperation {
 public:
  // `data_access` is the call that lent `data`, which for one put of many is not `call`. Such a put has no
  // ticket.
  PutOperation(Context& context, std::string key, std::vector<ConstBuffer> data, uint64_t size,
               PutOptions options, const CallPtr<Result<bool>>& call, std::shared_ptr<Call> data_access,
               std::optional<Admission::Ticket> ticket);
  ~PutOperation() override;

 private:
  struct Replica {
    std::unique_ptr<ReplicaUpload> upload;
    uint64_t incarnation = 0;  // Of its node.
    bool sealed = false;
    bool overdue = false;  // It goes on only until another node has been found.
  };

  // An attempt whose commit may or may not have happened.
  struct Doubt {
    Doubt(const Version& version, std::list<Replica> holders)
        : version(version), holders(std::move(holders)) {}
    ~Doubt() {
      for (Replica& holder : holders) holder.upload->Release();
    }

    Version version;
    // Their connections are kept from other use. If one closed, its node would drop the replica, and could
    // then no longer show that it was never published.
    std::list<Replica> holders;
    std::vector<std::unique_ptr<transfer::NodeRequest>> withdrawals;
    size_t withdrawn = 0;
    bool stored = false;  // An owner has had it, so no sealed replica shows anything any more.
  };

  void Begin() override;
  bool in_doubt() const override { return may_have_stored_; }
  void Place();
  void Replace(const std::vector<std::string>& overdue, const wire::Response& response);
  void SettleForSlowNodes();
  void LookAgain();
  void Placed(const wire::Response& response);
  IoThread& IoThreadForUpload() const;
  void StartUpload(const std::string& node, uint64_t incarnation);
  void Uploaded(std::list<Replica>::iterator replica, wire::Answer answer, const std::string& reason);
  bool SoughtRoomEnough();  // Counts a refusal.
  void Proceed();
  void Commit();
  void Committed(const wire::Response& response, bool heard);
  void Exists(const wire::Response& response);
  void ClearDoubt();
  void ReportProgress();

  const std::shared_ptr<PutSource> source_;
  const Time deadline_;
  const std::optional<Admission::Ticket> ticket_;
  const uint64_t size_;
  PutOptions options_;

  Version version_;
  size_t replica_count_ = 0;  // Known once the owner has chosen nodes.
  std::list<Replica> replicas_;
  bool placing_ = false;
  bool choosy_ = true;  // It avoids nodes that are slow, until that leaves too few.
  std::unique_ptr<io::Timer> look_again_;
  uint64_t reported_ = 0;

  std::vector<std::string> failed_nodes_;
  wire::Response last_failure_;
  int second_chances_ = 0;
  int silences_ = 0;
  std::set<std::string> silent_nodes_;
  int replacements_ = 0;
  size_t refusals_ = 0;
  Time first_refused_ = kNever;
  Time rechecking_since_ = kNever;
  std::optional<Doubt> doubt_;
  bool may_have_stored_ = false;  // Even a withdrawn attempt may have ended a lost version.
};

}  // namespace rangewell::client
