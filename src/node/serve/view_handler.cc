#include "node/serve/view_handler.h"

#include "node/serve/session.h"

namespace rangewell::node {

void ViewHandler::Start(const wire::Read& read) {
  Found found = Find(read);
  if (found.answer != wire::OK) return Refuse(found.answer);
  if (session().local_socket() == nullptr || !found.replica || !found.replica->MayLend())
    return Refuse(wire::UNAVAILABLE);
  view_ = session().worker().sharing().AdmitView(session().peer().tenant, read.viewer(), *found.replica);
  if (!view_) return Refuse(wire::BUSY);
  session().worker().egress().reads().Add(read.read_id());
  Answer({.answer = wire::OK, .flags = wire::ReadHeader::kLent | wire::ReadHeader::kWantsAck},
         SpanSource::Of(std::move(found.replica)), std::move(found.extents));
}

void ViewHandler::OnSent() {
  session().CancelDeadline();
  CountWait();
}

void ViewHandler::OnAcknowledged(const wire::Ack& /*ack*/) { session().BecomeIdle(); }

void ViewHandler::OnConnectionEnded() {
  session().stream().denied() ? AwaitEndAfterRevocation() : session().Close();
}

// A device may still be copying. A client with a view sends nothing until it has finished.
void ViewHandler::AwaitEndAfterRevocation() {
  io::Stream& socket = *session().local_socket();
  char byte = 0;
  iovec buffer{&byte, 1};
  const io::Moved moved = socket.Read({&buffer, 1});
  if (moved.bytes > 0 || moved.closed) return session().Close();
  socket.WhenReadable([this] { AwaitEndAfterRevocation(); });
}

void ViewHandler::OnEnd(bool closing) {
  view_.reset();
  AnswerHandler::OnEnd(closing);
}

}  // namespace rangewell::node
