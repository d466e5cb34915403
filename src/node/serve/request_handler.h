// Serves one kind of request that takes a connection several steps.
#pragma once

#include "wire/requests.h"

namespace rangewell::node {

// It is part of a Session, and is in charge of that from Session::Begin until the session is idle again. Each
// of its steps ends by waiting for something, or by closing the session, which destroys the handler.
class RequestHandler {
 public:
  RequestHandler() = default;
  RequestHandler(const RequestHandler&) = delete;
  RequestHandler& operator=(const RequestHandler&) = delete;
  virtual ~RequestHandler() = default;

  // One of these three follows Session::AwaitMessage.
  virtual void OnMessage(wire::Message& message) = 0;
  virtual void OnForbiddenMessage(const wire::Request& request) = 0;
  virtual void OnConnectionEnded() = 0;

  // A put wants memory that some transfers hold. If this is one of them, it gives up.
  virtual void OnPreemption() = 0;
  // The session is about to become idle, or to close.
  virtual void OnEnd(bool closing) = 0;
};

}  // namespace rangewell::node
