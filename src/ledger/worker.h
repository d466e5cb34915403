// A thread for a backend. Each has two, so that urgent calls never wait for the others.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

namespace rangewell::ledger {

class Worker {
 public:
  ~Worker() { Stop(); }

  boost::asio::io_context& context() { return context_; }

  // Waits for the job that is running. The rest are dropped, unrun, by the destructor.
  void Stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  boost::asio::io_context context_;
  std::thread thread_{[this] {
    auto idle = boost::asio::make_work_guard(context_);
    context_.run();
  }};
};

}  // namespace rangewell::ledger
