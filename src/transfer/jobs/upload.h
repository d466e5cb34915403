// Sends one replica of a new object to one node.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "base/manifest.h"
#include "base/revocable.h"
#include "transfer/contact.h"
#include "transfer/schedule/dispatcher.h"

namespace rangewell::transfer {

struct UploadRequest {
  std::string node;
  std::string key = {};
  Version version = {};
  std::span<const ConstBuffer> data;  // It and `manifest` outlive the Upload.
  uint64_t size = 0;
  // Without one, `data` is a whole frame of wire::SmallWrites, and is sent as it is.
  ManifestBuilder* manifest = nullptr;
  // If set, the bytes of `data` may be read only under this, which outlives the Upload.
  Revocable* data_access = nullptr;
  // If set, it shares one copy of the bytes with the put's other uploads, where its connection allows that.
  std::shared_ptr<transport::SendRing::Reader> ring = {};
  Time deadline;
  Duration idle_timeout;  // How long the node may take nothing and say nothing.
  // Otherwise a wait for this process's own credit ends it with RETRY, and the put is placed again.
  bool waits_for_credit = true;
  io::Callback on_progress = {};
  // Is called at most once, if starting afresh with another node would probably be quicker. The Upload goes
  // on.
  io::Callback on_overdue = {};
};

// The node keeps the replica, unpublished, until the deadline or until the Upload's connection closes. So
// destroying an Upload withdraws it, and a writer that dies leaves nothing behind.
class Upload {
 public:
  // The answer is OK if the node has the replica and has checked it, and UNAVAILABLE if it did not answer.
  // `done` may destroy the Upload, and never runs in the constructor.
  using Done = std::function<void(const wire::Response&)>;

  Upload(ConnectionPool& pool, Dispatcher& dispatcher, UploadRequest request, Done done);

  // After an OK: leaves the replica to its deadline, since an owner may be about to publish it.
  void Release();

  const std::string& node() const { return request_.node; }
  uint64_t sent() const { return object_ ? object_->sent() : 0; }

 private:
  // A chunk that the scheduler has granted, and the node has not yet acknowledged.
  struct Unacknowledged {
    Permit permit;
    Reply timing{};
    bool sent = false;
  };

  void Begin();
  void Announce();
  void Obey(Dispatcher::Orders orders);
  void Send();
  bool SendData();
  void SendWhenWritable();
  void AwaitSibling();
  void Receive();
  void Acknowledged(const wire::Ack& ack);
  void CheckAt(Time when);
  void WatchForSilence();
  void Fail(wire::Answer answer, std::string reason);
  void Finish(const wire::Response& response);
  bool framed() const { return request_.manifest == nullptr; }

  io::Loop& loop_;
  Dispatcher& dispatcher_;
  UploadRequest request_;
  Done done_;
  std::optional<transport::OutgoingObject>
      object_;  // It outlives the connection, which may refer to its ring.
  Contact contact_;

  Time announced_at_;
  Time held_up_since_ = kNever;  // By another upload of the put,
  Duration held_up_{};           // and for how long it had been before.
  std::unique_ptr<io::Timer> patience_;
  bool sealed_ = false;
  bool announced_ = false;

  const Piece whole_;
  std::optional<Dispatcher::Job> job_;  // Unless the node is on this host, where there is no link to share.
  std::deque<Unacknowledged> chunks_;
  uint64_t granted_ = 0;  // The bytes before this offset may be sent.
  uint64_t acknowledged_ = 0;

  std::unique_ptr<io::Timer> check_timer_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
