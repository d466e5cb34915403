// A program's cancellations are meant for its own code. This keeps them out of the library's.
#pragma once

#include <pthread.h>

namespace rangewell::io {

// While it exists, pthread_cancel() does not end this thread. It takes effect afterwards.
class CancellationDeferred {
 public:
  CancellationDeferred() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  CancellationDeferred(const CancellationDeferred&) = delete;
  ~CancellationDeferred() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace rangewell::io
