#include "transfer/inquiry.h"

namespace rangewell::transfer {

Inquiry::Inquiry(ConnectionPool& pool, const std::string& node, wire::Message question, Duration timeout,
                 Done done)
    : pool_(pool), question_(std::move(question)), done_(std::move(done)), timer_(pool.loop().NewTimer()) {
  timer_->Set(pool.loop().Now() + timeout, [this] {
    if (connection_ && connection_->reused)
      pool_.CloseIdle(connection_->node);  // They may all have died while idle.
    Finish(nullptr);
  });
  if (pool_.MustWait(node)) {
    wait_.emplace(pool_, node,
                  [this](std::unique_ptr<Connection> connection) { Ask(std::move(connection)); });
  } else {
    Ask(pool_.Take(node));
  }
}

void Inquiry::Ask(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  connection_->writer.Add(question_);
  Send();
}

void Inquiry::Send() {
  if (connection_->writer.Flush(*connection_->stream) == wire::Progress::kWait) {
    connection_->stream->WhenWritable(lifetime_.Guard([this] { Send(); }));
  } else {
    connection_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
  }
  connection_->CheckOpened();
}

void Inquiry::Receive() {
  wire::Message answer;
  switch (connection_->reader.Next(*connection_->stream, answer)) {
    case wire::Progress::kWait:
      return Send();
    case wire::Progress::kFailed:
      if (connection_->reused) return Ask(pool_.TakeNew(connection_->node));
      return Finish(nullptr);
    case wire::Progress::kDone:
      pool_.GiveBack(std::move(connection_));
      return Finish(answer.mutable_verdict());
  }
}

void Inquiry::Finish(wire::Verdict* verdict) {
  lifetime_.Renew();
  timer_->Cancel();
  wait_.reset();
  connection_.reset();
  std::exchange(done_, nullptr)(verdict);
}

}  // namespace rangewell::transfer
