#include "connection.h"

#include <nanobind/stl/string.h>

#include <future>

#include "arguments.h"
#include "base/json.h"
#include "base/limits.h"

namespace rangewell::python {

namespace {

// Waits for the call that `start` makes. It holds no reference to the client, so that closing that ends the
// call.
template <typename T, typename Start>
T Await(Start start) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> answer = promise->get_future();
  start([promise](T value) { promise->set_value(std::move(value)); });
  for (bool ready = false; !ready;) {
    if (PyErr_CheckSignals() != 0) throw nb::python_error();  // The call has none of the caller's memory.
    WithoutGil([&] { ready = answer.wait_for(50ms) == std::future_status::ready; });
  }
  return answer.get();
}

}  // namespace

Connection::Connection(const std::string& address, const std::string& name_space, int threads,
                       nb::handle timeout, const std::string& token, const std::string& token_file,
                       const std::string& tls_ca_file) {
  const ClientOptions options{.name_space = name_space,
                              .threads = threads,
                              .connect_timeout = ToTimeout(timeout),
                              .token = token,
                              .token_file = token_file,
                              .tls_ca_file = tls_ca_file};
  Status status;
  WithoutGil([&] {
    auto client = Client::Connect(address, options);
    status = client.status();
    if (client.ok()) client_ = std::move(*client);
  });
  if (!status.ok()) Raise(status);
}

void Connection::Close() {
  std::shared_ptr<Client> client = std::move(client_);
  if (birthplace_.forked()) {
    Abandon(std::move(client));
  } else if (client) {
    WithoutGil([&] { client.reset(); });
  }
}

void Connection::Touch(nb::handle keys) {
  if (nb::isinstance<nb::str>(keys)) RaiseInvalid("expected a list of keys, not one key");
  std::vector<std::string> chain;
  for (const nb::handle key : keys) {
    if (chain.size() == kMaxKeysPerTouch) RaiseTooMany("keys", kMaxKeysPerTouch);
    chain.push_back(ToKey(key));
  }
  if (const Status status = Open()->Touch(chain); !status.ok()) RaiseInvalid(status.message());
}

std::string Connection::StatusJson(nb::handle timeout) {
  const Duration limit = ToTimeout(timeout);
  const auto status =
      Await<Result<PoolStatus>>([&](const auto& done) { Open()->DescribeAsync(limit, done); });
  if (!status.ok()) Raise(status.status());
  return JsonText(*status);
}

nb::object Connection::Quota(const std::string& name_space, nb::handle timeout) {
  const Duration limit = ToTimeout(timeout);
  const auto quota = Await<Result<std::optional<uint64_t>>>(
      [&](const auto& done) { Open()->QuotaAsync(name_space, limit, done); });
  if (!quota.ok()) Raise(quota.status());
  return *quota ? nb::cast(**quota) : nb::none();
}

std::string Connection::CountersJson() { return JsonText(Open()->counters()); }

void DefineConnection(nb::module_& module) {
  // None is let through wherever the conversion has a better message for it.
  const auto any = nb::arg().none();
  nb::class_<Connection>(module, "Connection")
      .def(nb::init<const std::string&, const std::string&, int, nb::handle, const std::string&,
                    const std::string&, const std::string&>())
      .def("close", &Connection::Close)
      .def("touch", &Connection::Touch, any)
      .def("quota", &Connection::Quota, nb::arg(), any)
      .def("status_json", &Connection::StatusJson, any)
      .def("counters_json", &Connection::CountersJson);
}

}  // namespace rangewell::python
