// An attempt of a put whose commit may or may not have happened.
//
// If the key is then found empty, the attempt may have been stored, read and removed, and storing the bytes
// again would undo the remove. So the put starts over only on proof that the attempt was never readable.
#pragma once

#include "client/operations/put/replica_upload.h"
#include "transfer/jobs/node_request.h"

namespace rangewell::client {

class PutDoubt {
 public:
  // The holders' connections are kept from other use. If one closed, its node would drop the replica, and
  // could then no longer show that it was never published.
  // Unless each was `written_once`, an upload that was held up may have left one a second sealed replica.
  PutDoubt(const Version& version, std::vector<std::unique_ptr<ReplicaUpload>> holders, bool written_once)
      : version_(version), holders_(std::move(holders)), written_once_(written_once) {}
  ~PutDoubt();

  const Version& version() const { return version_; }

  // An owner has had the version, so no sealed replica shows anything any more.
  void NoteStored() { stored_ = true; }
  bool stored() const { return stored_; }

  // Asks every holder to withdraw its replica. `done` is given OK if all have shown that it was never
  // published there, or one that it was nowhere, and otherwise an error, with which the put must end unless
  // it is `undecided`. It may destroy this, and may run inside the call.
  void Clear(transfer::ConnectionPool& connections, const std::string& key,
             const std::function<void(Status)>& done);
  // A holder still has its replica, which an owner has yet to commit or to drop.
  bool undecided() const { return undecided_ && !stored_; }

 private:
  const Version version_;
  const std::vector<std::unique_ptr<ReplicaUpload>> holders_;
  std::vector<std::unique_ptr<transfer::NodeRequest>> withdrawals_;
  const bool written_once_;
  bool proven_ = false;
  bool undecided_ = false;
  size_t answered_ = 0;
  size_t withdrawn_ = 0;
  bool stored_ = false;
};

}  // namespace rangewell::client
