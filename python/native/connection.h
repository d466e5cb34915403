// A client as a Python object, with the few calls that need no Scope.
#pragma once

#include <memory>
#include <string>

#include "interpreter.h"
#include "rangewell/client.h"

namespace rangewell::python {

void DefineConnection(nb::module_& module);

// The GIL guards its members. Converting an argument can run Python code, during which another thread may
// close the connection, so each method fetches the client only after that.
class Connection {
 public:
  Connection(const std::string& address, const std::string& name_space, int threads, nb::handle timeout,
             const std::string& token, const std::string& token_file, const std::string& tls_ca_file);
  ~Connection() { Close(); }

  void Close();
  void Touch(nb::handle keys);
  std::string StatusJson(nb::handle timeout);
  nb::object Quota(const std::string& name_space, nb::handle timeout);
  std::string CountersJson();

  const std::shared_ptr<Client>& Open() const {
    birthplace_.RaiseIfForked();
    if (!client_) RaiseClosed();
    return client_;
  }

 private:
  Birthplace birthplace_;
  std::shared_ptr<Client> client_;  // Shared with threads that use it without the GIL.
};

}  // namespace rangewell::python
