#pragma once

#include <string>

namespace rangewell::bench {

// A network namespace with no name. The kernel removes it when this object and the processes in it are gone.
class NetworkNamespace {
 public:
  NetworkNamespace();
  NetworkNamespace(const NetworkNamespace&) = delete;
  ~NetworkNamespace();

  // While this lives, the calling thread is inside. Threads, processes and sockets made meanwhile stay there.
  class [[nodiscard]] Visit {
   public:
    explicit Visit(const NetworkNamespace* place);  // With null, the thread stays where it is.
    Visit(const Visit&) = delete;
    ~Visit();

   private:
    int home_ = -1;
  };

  // Runs `program OPTION FILE` inside, where FILE holds `script`. Throws if it fails.
  void RunScript(const std::string& program, const std::string& option, const std::string& script) const;

  std::string path() const;  // By which `ip` can name it.

 private:
  int fd_ = -1;
};

}  // namespace rangewell::bench
