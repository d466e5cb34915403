// Sends one replica of a new object to one node, straight from the caller's buffers.
#pragma once

#include <functional>
#include <optional>

#include "base/lifetime.h"
#include "base/manifest.h"
#include "io/buffer_list.h"
#include "transfer/contact.h"
#include "transfer/send_window.h"

namespace rangewell::transfer {

struct UploadRequest {
  std::string node;
  std::string key;
  Version version;
  std::span<const ConstBuffer> data;  // It and `manifest` outlive the Upload.
  uint64_t size = 0;
  ManifestBuilder* manifest = nullptr;
  LinkGauge* gauge = nullptr;
  Time deadline;
  Duration patience;  // How long the node may take nothing and say nothing.
  io::Callback on_progress = {};
};

// The node keeps the replica, unpublished, until the deadline or until the Upload's connection closes. So
// destroying an Upload withdraws it, and a writer that dies leaves nothing behind.
class Upload {
 public:
  // The answer is OK if the node has the replica and has checked it, and UNAVAILABLE if it did not answer.
  // `done` may destroy the Upload, and never runs in the constructor.
  using Done = std::function<void(wire::Answer answer, const std::string& reason)>;

  Upload(ConnectionPool& pool, UploadRequest request, Done done);

  // After an OK: leaves the replica to its deadline, since an owner may be about to publish it.
  void Release();

  const std::string& node() const { return request_.node; }
  uint64_t sent() const { return queued_ - buffers_.bytes(); }

 private:
  void Begin();
  void Announce();
  void Send();
  void QueueMore();
  void Receive();
  void NoteDelivery();
  void WatchForSilence();
  void Finish(wire::Answer answer, const std::string& reason);

  io::Loop& loop_;
  UploadRequest request_;
  Done done_;
  Contact contact_;

  io::BufferList buffers_;
  uint64_t queued_ = 0;     // How much of the object has been put in `buffers_`,
  size_t next_buffer_ = 0;  // which is up to this buffer of the data,
  size_t next_offset_ = 0;  // and this far into it.
  bool sealed_ = false;
  bool announced_ = false;
  Time announced_at_;
  bool crosses_link_ = false;
  std::optional<SendWindow> window_;  // Unless the node is on this host, or the upload is brief.

  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace rangewell::transfer
