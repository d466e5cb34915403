// One put: ask the owner where, fill the replicas, and commit.
#pragma once

#include <list>
#include <optional>

#include "base/stamp.h"
#include "client/operations/change_operation.h"
#include "client/operations/put/as_of.h"
#include "client/operations/put/put_doubt.h"
#include "client/operations/put/put_retries.h"

namespace rangewell::client {

// Each attempt has a version of its own and at most one commit that can take effect, so that a late
// message from one attempt can never be mistaken for part of another.
class PutOperation final : public ChangeOperation {
 public:
  // `data_access` is the call that lent `data`, which for one put of many is not `call`. Such a put has no
  // ticket.
  PutOperation(Context& context, std::string key, std::vector<ConstBuffer> data, uint64_t size,
               PutOptions options, AsOf as_of, const CallPtr<Result<bool>>& call,
               std::shared_ptr<Call> data_access, std::optional<Admission::Ticket> ticket);
  ~PutOperation() override;

 private:
  struct Replica {
    std::unique_ptr<ReplicaUpload> upload;
    uint64_t incarnation = 0;  // Of its node.
    bool sealed = false;
    bool overdue = false;  // It goes on only until another node has been found.
  };

  void Begin() override;
  bool in_doubt() const override { return may_have_stored_; }
  void Place();
  void Replace(const std::vector<std::string>& overdue, const wire::Response& response);
  void SettleForSlowNodes();
  void LookAgain();
  void NoteOwnersAnswer(const wire::Response& response, bool heard);
  void Placed(const wire::Response& response);
  IoThread& IoThreadForUpload() const;
  void StartUpload(const std::string& node, uint64_t incarnation);
  void Uploaded(std::list<Replica>::iterator replica, const wire::Response& response);
  bool making_good() const { return doubt_ && doubt_->stored(); }
  void AwaitRoom();
  void Proceed();
  void Commit();
  void Committed(const wire::Response& response, bool heard);
  void Exists(const wire::Response& response);
  void BeginDoubt();
  void ClearDoubt();
  void ReportProgress();

  const std::shared_ptr<PutSource> source_;
  const Time deadline_;
  std::optional<Admission::Ticket> ticket_;
  PutOptions options_;
  const AsOf as_of_;

  std::optional<Stamp> as_of_stamp_;  // On the clock of the owner that last chose nodes.
  Version version_;
  size_t replica_count_ = 0;             // Known once the owner has chosen nodes.
  std::vector<uint64_t> uploads_begun_;  // Of this version: the hashes of their nodes' addresses.
  std::list<Replica> replicas_;
  bool placing_ = false;
  std::unique_ptr<io::Timer> look_again_;
  uint64_t reported_ = 0;

  PutRetries retries_;
  std::optional<PutDoubt> doubt_;
  bool may_have_stored_ = false;  // Even a withdrawn attempt may have ended a lost version.
};

}  // namespace rangewell::client
