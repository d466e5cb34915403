// rangewell._native: starts calls on the C++ client. rangewell/_native.pyi has the signatures.

#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include "arguments.h"
#include "base/json.h"
#include "call.h"
#include "rangewell/client.h"

namespace rangewell::python {
namespace {

nb::object ToPython(const Status& status) {
  if (!status.ok()) Raise(status);
  return nb::none();
}

nb::object ToPython(const Result<bool>& result) {
  if (!result.ok()) Raise(result.status());
  return nb::bool_(*result);
}

nb::object ToPython(const std::vector<Result<ObjectInfo>>& results) {
  nb::list answers;
  for (const Result<ObjectInfo>& info : results) {
    if (info.ok()) {
      const nb::bytes attributes(info->attributes.data(), info->attributes.size());
      answers.append(
          Classes::Get().object_info(info->size, info->version.ToString(), info->holders, attributes));
    } else {
      answers.append(ToException(info.status()));
    }
  }
  return answers;
}

template <typename T>
Client::Done<T> DeliverTo(std::shared_ptr<Mailbox> mailbox) {
  return [mailbox = std::move(mailbox)](T value) {
    mailbox->Finish([value = std::move(value)] { return ToPython(value); });
  };
}

// The GIL guards its members. Converting an argument can run Python code, during which another thread may
// close the connection, so each method fetches the client only after that.
class Connection {
 public:
  Connection(const std::string& address, const std::string& name_space, int threads, nb::handle timeout,
             const std::string& token, const std::string& token_file, const std::string& tls_ca_file) {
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
  ~Connection() { Close(); }

  void Close() {
    std::shared_ptr<Client> client = std::move(client_);
    if (birthplace_.forked()) {
      // Its threads do not exist here and its sockets are the parent's, so it must never be destroyed.
      static auto* const abandoned = new std::vector<std::shared_ptr<Client>>;
      abandoned->push_back(std::move(client));
    } else if (client) {
      WithoutGil([&] { client.reset(); });
    }
  }

  std::unique_ptr<Call> Put(nb::handle key, nb::handle data, nb::handle timeout, nb::handle replicas,
                            nb::handle attributes, bool progress) {
    auto call = std::make_unique<Call>();
    const std::string name = ToKey(key);
    std::vector<ConstBuffer> buffers = call->loans().BorrowToRead(data);
    PutOptions options{ToTimeout(timeout), ToReplicas(replicas), ToAttributes(attributes)};
    const std::shared_ptr<Client>& client = Open();
    auto mailbox = call->Start();
    if (progress) options.on_progress = [mailbox](uint64_t bytes) { mailbox->Progress(0, bytes); };
    client->PutAsync(name, std::move(buffers), std::move(options), DeliverTo<Result<bool>>(mailbox));
    return call;
  }

  std::unique_ptr<Call> Read(nb::handle objects, nb::handle timeout, bool accept_expired, bool progress) {
    auto call = std::make_unique<Call>();
    std::vector<ObjectRead> reads;
    nb::list destinations;
    for (const nb::handle object : objects) {
      if (!nb::isinstance<nb::tuple>(object) || nb::len(object) != 4) {
        RaiseInvalid("expected a rangewell.ObjectRead, not " + TypeName(object));
      }
      ObjectRead& read =
          reads.emplace_back(ObjectRead{ToKey(object[0]), ToRanges(object[1]), {}, ToVersion(object[3])});
      if (const nb::object into = object[2]; into.is_none()) {
        const auto [bytes, memory] = NewBytesFor(read.ranges);
        read.into = {memory};
        destinations.append(bytes);
      } else {
        read.into = call->loans().BorrowToWrite(into);
        destinations.append(into);
      }
    }
    call->set_result(destinations);
    ReadOptions options{.timeout = ToTimeout(timeout), .accept_expired = accept_expired};
    const std::shared_ptr<Client>& client = Open();
    auto mailbox = call->Start();
    if (progress) options.on_progress = std::bind_front(&Mailbox::Progress, mailbox);
    client->ReadAsync(std::move(reads), std::move(options), DeliverTo<Status>(mailbox));
    return call;
  }

  std::unique_ptr<Call> Stat(nb::handle keys, nb::handle timeout, bool cached, bool accept_expired) {
    if (nb::isinstance<nb::str>(keys)) RaiseInvalid("expected a list of keys, not one key");
    auto call = std::make_unique<Call>();
    std::vector<std::string> names;
    for (const nb::handle key : keys) names.push_back(ToKey(key));
    const StatOptions options{ToTimeout(timeout), cached, accept_expired};
    const std::shared_ptr<Client>& client = Open();
    client->StatAsync(std::move(names), options, DeliverTo<std::vector<Result<ObjectInfo>>>(call->Start()));
    return call;
  }

  std::unique_ptr<Call> Remove(nb::handle key, nb::handle timeout) {
    auto call = std::make_unique<Call>();
    const std::string name = ToKey(key);
    const Duration limit = ToTimeout(timeout);
    const std::shared_ptr<Client>& client = Open();
    client->RemoveAsync(name, limit, DeliverTo<Result<bool>>(call->Start()));
    return call;
  }

  std::string StatusJson(nb::handle timeout) {
    const Duration limit = ToTimeout(timeout);
    std::shared_ptr<Client> client = Open();
    Result<PoolStatus> status = PoolStatus{};
    WithoutGil([&] { status = std::exchange(client, nullptr)->Describe(limit); });
    if (!status.ok()) Raise(status.status());
    return JsonText(*status);
  }

  void Drain(const std::string& node, nb::handle timeout, bool cancel) {
    const Duration limit = ToTimeout(timeout);
    std::shared_ptr<Client> client = Open();
    Status status;
    WithoutGil([&] {
      status = cancel ? client->CancelDrain(node, limit) : client->Drain(node, {limit});
      client.reset();
    });
    if (!status.ok()) Raise(status);
  }

  std::string CountersJson() { return JsonText(Open()->counters()); }

 private:
  const std::shared_ptr<Client>& Open() const {
    birthplace_.RaiseIfForked();
    if (!client_) RaiseInvalid("this connection has been closed");
    return client_;
  }

  Birthplace birthplace_;
  std::shared_ptr<Client> client_;  // Shared with threads that wait in Describe or Drain.
};

// A library thread may be the last to hold a Bell, so Python's object only refers to it.
struct BellHandle {
  std::shared_ptr<Bell> bell = std::make_shared<Bell>();
};

}  // namespace

NB_MODULE(_native, module) {
  nb::set_leak_warnings(false);  // A daemon thread may well hold a connection when the interpreter exits.
  Classes::Get();

  nb::class_<BellHandle>(module, "Bell")
      .def(nb::init<>())
      .def("fileno", [](BellHandle& self) { return self.bell->fileno(); })
      .def("take", [](BellHandle& self) { return self.bell->Take(); });

  nb::class_<Call>(module, "Call")
      .def_prop_ro("done", &Call::done)
      .def("wait", &Call::Wait)
      .def("wait_for_news", &Call::WaitForNews)
      .def("ring_on_news",
           [](Call& self, BellHandle& handle, uint64_t ticket) { self.RingOnNews(handle.bell, ticket); })
      .def("take_progress", &Call::TakeProgress)
      .def("result", &Call::result);

  // None is let through wherever the conversion has a better message for it.
  const auto any = nb::arg().none();
  const auto flag = nb::arg();
  nb::class_<Connection>(module, "Client")
      .def(nb::init<const std::string&, const std::string&, int, nb::handle, const std::string&,
                    const std::string&, const std::string&>())
      .def("close", &Connection::Close)
      .def("put", &Connection::Put, any, any, any, any, any, flag)
      .def("read", &Connection::Read, any, any, flag, flag)
      .def("stat", &Connection::Stat, any, any, flag, flag)
      .def("remove", &Connection::Remove, any, any)
      .def("drain", &Connection::Drain, nb::arg(), any, flag)
      .def("status_json", &Connection::StatusJson, any)
      .def("counters_json", &Connection::CountersJson);
}

}  // namespace rangewell::python
