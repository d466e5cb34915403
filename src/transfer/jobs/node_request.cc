#include "transfer/jobs/node_request.h"

namespace rangewell::transfer {

NodeRequest::NodeRequest(ConnectionPool& pool, const std::string& node, wire::Message question,
                         Duration timeout, Done done)
    : question_(std::move(question)),
      done_(std::move(done)),
      contact_(pool, node),
      timer_(pool.loop().NewTimer()) {
  timer_->Set(pool.loop().Now() + timeout, [this] {
    if (contact_.open() && contact_->reused) contact_.CloseIdle();
    Finish(nullptr);
  });
  contact_.Open([this, began = pool.loop().Now()] {
    // One refusal answers all who were in line for it, or the last of them would time out.
    nobody_listens_ = contact_->RefusedAfter(began);
    nobody_listens_ ? Finish(nullptr) : Ask();
  });
}

void NodeRequest::Ask() {
  contact_->writer.Add(question_);
  Send();
}

// A new connection counts as opening until the answer comes. Without a token there is no handshake to wait
// for, and nothing else would keep a burst of requests from taking a descriptor each.
void NodeRequest::Send() {
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait) {
    contact_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
  } else {
    contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
  }
}

void NodeRequest::Receive() {
  wire::Message answer;
  switch (contact_->reader.Next(*contact_->stream, answer)) {
    case wire::Progress::kWait:
      return Send();
    case wire::Progress::kFailed:
      nobody_listens_ = contact_->stream->socket().nobody_listens();
      return contact_.Reopen() ? Ask() : Finish(nullptr);
    case wire::Progress::kDone:
      contact_.GiveBack();
      return Finish(answer.mutable_response());
  }
}

void NodeRequest::Finish(wire::Response* response) {
  lifetime_.Renew();
  timer_->Cancel();
  contact_.Close();
  std::exchange(done_, nullptr)(response);
}

}  // namespace rangewell::transfer
