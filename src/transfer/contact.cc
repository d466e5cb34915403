#include "transfer/contact.h"

namespace rangewell::transfer {

void Contact::Open(io::Callback begin) {
  if (!pool_.MustWait(node_)) {
    connection_ = pool_.Take(node_);
    return begin();
  }
  wait_.emplace(pool_, node_, [this, begin = std::move(begin)](std::unique_ptr<Connection> connection) {
    ShookHands(wait_->last_heard());
    if (!connection->stream->opening()) Heard(pool_.loop().Now());
    connection_ = std::move(connection);
    begin();
  });
}

bool Contact::Reopen() {
  if (!connection_->reused) return false;
  connection_ = pool_.TakeNew(node_);
  return true;
}

void Contact::Close() {
  wait_.reset();
  connection_.reset();
}

void Contact::ShookHands(Time when) { last_heard_ = std::max(last_heard_, when); }

void Contact::CatchUp() {
  if (!connection_) ShookHands(wait_->last_heard());
  const Duration held_up = connection_ ? connection_->NewlyHeldUp() : wait_->NewlyHeldUp();
  last_heard_ = std::min(last_heard_ + held_up, pool_.loop().Now());
}

}  // namespace rangewell::transfer
