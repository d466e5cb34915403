#include "caller.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/unique_ptr.h>

#include "answers.h"
#include "arguments.h"
#include "base/limits.h"
#include "client/operations/put/batch.h"
#include "coding.h"
#include "connection.h"
#include "outcomes.h"
#include "scope.h"
#include "views.h"

namespace rangewell::python {

namespace {

// What a put's progress is about. rangewell/_operations.py has the same numbers.
constexpr size_t kBytesSent = 0;
constexpr size_t kCopied = 1;

std::vector<ObjectRead> ToReads(nb::handle objects, Call& call, Pace& pace,
                                std::vector<device::Coding>& codings) {
  if (pace.WillIterate(objects) > kMaxKeysPerCall) RaiseTooMany("objects", kMaxKeysPerCall);
  std::vector<ObjectRead> reads;
  nb::list destinations;
  size_t ranges = 0;
  size_t buffers = 0;
  for (const nb::handle object : objects) {
    if (!nb::isinstance<nb::tuple>(object) || nb::len(object) != 4) {
      RaiseInvalid("expected a rangewell.ObjectRead, not " + TypeName(object));
    }
    if (reads.size() == kMaxKeysPerCall) RaiseTooMany("objects", kMaxKeysPerCall);
    ObjectRead& read = reads.emplace_back(
        ObjectRead{ToKey(object[0], pace), ToRanges(object[1], pace), {}, ToVersion(object[3])});
    ranges += read.ranges.size();
    if (ranges > kMaxRangesPerRead) RaiseTooMany("ranges", kMaxRangesPerRead);
    nb::object into = object[2];
    if (nb::isinstance<Decoded>(into)) {
      const auto decoded = nb::cast<Decoded>(into);
      into = decoded.buffers;
      codings.resize(reads.size() - 1);
      codings.push_back(decoded.coding);
      call.loans().NeedPipeline();
    }
    if (into.is_none()) {
      const auto [bytes, memory] = NewBytesFor(read.ranges, pace);
      call.loans().NoteDevice(kHost);
      read.into = {memory};
      destinations.append(bytes);
    } else {
      read.into = call.loans().BorrowToWrite(into, pace);
      destinations.append(into);
    }
    buffers += read.into.size();
    if (buffers > kMaxBuffersPerCall) RaiseTooMany("pieces", kMaxBuffersPerCall);
    for (const Range& range : read.ranges) pace.WillPlan(range);
  }
  call.set_result(destinations);
  return reads;
}

client::Batch ToPuts(nb::handle items, Call& call, Pace& pace) {
  if (pace.WillIterate(items) > kMaxKeysPerCall) RaiseTooMany("objects", kMaxKeysPerCall);
  client::Batch batch;
  std::vector<ObjectPut>& puts = batch.objects;
  size_t buffers = 0;
  for (const nb::handle item : items) {
    if (!nb::isinstance<nb::tuple>(item) || nb::len(item) < 2 || nb::len(item) > 3) {
      RaiseInvalid("expected (key, data) or (key, data, attributes), not " + TypeName(item));
    }
    if (puts.size() == kMaxKeysPerCall) RaiseTooMany("objects", kMaxKeysPerCall);
    puts.push_back({ToKey(item[0], pace), call.loans().BorrowToRead(item[1], pace),
                    nb::len(item) == 3 ? ToAttributes(item[2]) : ""});
    pace.Step(puts.back().attributes.size() / kKiB);
    buffers += puts.back().data.size();
    if (buffers > kMaxBuffersPerCall) RaiseTooMany("pieces", kMaxBuffersPerCall);
  }
  return batch;
}

// Has `start` take in a call's arguments and start it. Returns null if they need a pace that is `large`.
template <typename Start>
std::unique_ptr<Call> NewCall(nb::handle timeout, bool large, Start start) {
  Pace pace(ToTimeout(timeout), large);
  auto call = std::make_unique<Call>();
  try {
    start(*call, pace);
  } catch (const Pace::TooLarge&) {
    return nullptr;
  }
  return call;
}

// Starts calls on a connection, within a Scope. Converting an argument can run Python code, during which
// another thread may close the connection or end the scope, so each method looks at them only after that.
class Caller {
 public:
  explicit Caller(const Scope& scope) : connection_(scope.connection()), calls_(scope.calls()) {}

  std::unique_ptr<Call> Put(nb::handle key, nb::handle data, nb::handle replicas, nb::handle attributes,
                            nb::handle ttl, nb::handle as_of, bool progress, nb::handle timeout, bool large) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      const std::string name = ToKey(key);
      call.loans().AcceptDevices();
      std::vector<ConstBuffer> buffers = call.loans().BorrowToRead(data, pace);
      PutOptions options{pace.time_left(), ToReplicas(replicas), ToAttributes(attributes)};
      options.ttl = ToTtl(ttl);
      const client::AsOf date = ToDate(as_of);
      const std::optional<Fence> fence = call.loans().TakeFence(pace);
      options.timeout = pace.time_left();
      Launch(call, pace,
             [&, shared = std::weak_ptr(Open())](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
               if (progress) options.on_progress = std::bind_front(&Mailbox::Progress, mailbox, kBytesSent);
               auto done = DeliverTo<Result<bool>>(mailbox);
               if (!fence)
                 return DatedPuts::PutAsync(client, name, std::move(buffers), std::move(options), date,
                                            std::move(done));
               fence->pipeline->PutAsync(
                   shared, fence->event, name, buffers, std::move(options), date,
                   [mailbox] { mailbox->Progress(kCopied, 0); }, std::move(done));
             });
    });
  }

  std::unique_ptr<Call> PutMany(nb::handle items, nb::handle replicas, nb::handle ttl, nb::handle as_of,
                                nb::handle timeout, bool large) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      client::Batch batch = ToPuts(items, call, pace);
      const PutManyOptions options{pace.time_left(), ToReplicas(replicas), ToTtl(ttl)};
      const client::AsOf date = ToDate(as_of);
      Launch(call, pace, [&](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
        DatedPuts::PutManyAsync(client, std::move(batch.objects), options, date,
                                DeliverTo<std::vector<Result<bool>>>(mailbox));
      });
    });
  }

  std::unique_ptr<Call> Read(nb::handle objects, bool accept_expired, bool fail_fast, bool progress,
                             nb::handle timeout, bool large) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      call.loans().AcceptDevices();
      std::vector<device::Coding> codings;
      std::vector<ObjectRead> reads = ToReads(objects, call, pace, codings);
      const std::optional<Fence> fence = call.loans().TakeFence(pace);
      ReadOptions options{
          .timeout = pace.time_left(), .accept_expired = accept_expired, .fail_fast = fail_fast};
      Launch(call, pace,
             [&, shared = std::weak_ptr(Open())](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
               if (progress) options.on_progress = std::bind_front(&Mailbox::Progress, mailbox);
               if (fence) {
                 return fence->pipeline->ReadAsync(shared, fence->event, std::move(reads), codings,
                                                   std::move(options),
                                                   DeliverTo<device::ReadOutcome>(mailbox));
               }
               // A refusal must wait neither for another thread, nor to get the GIL back afterwards.
               const auto done = DeliverTo<Status>(mailbox);
               if (Status refusal = client.TryReadAsync(reads, std::move(options), done); !refusal.ok()) {
                 call.set_refused();
                 done(std::move(refusal));
               }
             });
    });
  }

  std::unique_ptr<Call> Stat(nb::handle keys, bool cached, bool accept_expired, bool fail_fast,
                             nb::handle timeout, bool large) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      std::vector<std::string> names = ToKeys(keys, pace);
      const StatOptions options{pace.time_left(), cached, accept_expired, fail_fast};
      Launch(call, pace, [&](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
        client.StatAsync(std::move(names), options, [mailbox](std::vector<Result<ObjectInfo>> results) {
          mailbox->Finish([answers = Answers(std::move(results))]() mutable { return answers.TakeSome(); });
        });
      });
    });
  }

  std::unique_ptr<Call> OpenView(nb::handle key, nb::handle ranges, nb::handle version, bool accept_expired,
                                 bool fail_fast, nb::handle timeout, bool large) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      const std::string name = ToKey(key);
      const std::vector<Range> wanted = ToRanges(ranges, pace);
      const ViewOptions options{pace.time_left(), ToVersion(version), accept_expired, fail_fast};
      Launch(call, pace, [&](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
        client.OpenViewAsync(name, wanted, options, [mailbox](Result<View> view) {
          mailbox->Finish([view = std::move(view)]() mutable { return TakeView(view); });
        });
      });
    });
  }

  std::unique_ptr<Call> Remove(nb::handle key, nb::handle timeout) {
    const std::string name = ToKey(key);
    const Duration limit = ToTimeout(timeout);
    return Change([&](Client& client, const std::stop_token& stop, const std::shared_ptr<Mailbox>& mailbox) {
      client.RemoveAsync(name, limit, stop, DeliverTo<Result<bool>>(mailbox));
    });
  }

  std::unique_ptr<Call> List(nb::handle prefix, nb::handle cursor, nb::handle timeout) {
    auto call = std::make_unique<Call>();
    const ListOptions options{ToKey(prefix), ToKey(cursor), ToTimeout(timeout)};
    const std::shared_ptr<Client>& client = Open();
    client->ListAsync(options, DeliverTo<Result<ListPage>>(call->Start()));
    return call;
  }

  std::unique_ptr<Call> Clear(nb::handle prefix, nb::handle timeout) {
    const std::string only = prefix.is_none() ? "" : ToKey(prefix);
    const Duration limit = ToTimeout(timeout);
    return Change([&](Client& client, const std::stop_token& stop, const std::shared_ptr<Mailbox>& mailbox) {
      const ClearOptions options{
          limit, [mailbox](const ClearProgress& progress) { mailbox->Progress(0, progress.objects); }};
      const auto done = DeliverTo<Result<uint64_t>>(mailbox);
      prefix.is_none() ? client.ClearAsync(options, stop, done)
                       : client.ClearPrefixAsync(only, options, stop, done);
    });
  }

  std::unique_ptr<Call> Explain(nb::handle keys, nb::handle timeout, bool large) {
    return AboutKeys(keys, timeout, large, std::mem_fn(&Client::ExplainAsync));
  }

  std::unique_ptr<Call> Pin(nb::handle keys, nb::handle seconds, nb::handle timeout, bool large) {
    return AboutKeys(keys, timeout, large,
                     [span = ToPinTime(seconds)](Client& client, auto names, auto&&... rest) {
                       client.PinAsync(std::move(names), span, std::forward<decltype(rest)>(rest)...);
                     });
  }

  std::unique_ptr<Call> Prefetch(nb::handle keys, nb::handle timeout, bool large) {
    return AboutKeys(keys, timeout, large, std::mem_fn(&Client::PrefetchAsync));
  }

  std::unique_ptr<Call> Drain(const std::string& node, nb::handle timeout, bool cancel) {
    const Duration limit = ToTimeout(timeout);
    return Change([&](Client& client, const std::stop_token& stop, const std::shared_ptr<Mailbox>& mailbox) {
      if (cancel) return client.CancelDrainAsync(node, limit, stop, DeliverTo<Status>(mailbox));
      client.DrainAsync(node, {limit}, stop, DeliverTo<Status>(mailbox));
    });
  }

  std::unique_ptr<Call> Resize(const std::string& node, nb::handle size, nb::handle timeout) {
    const uint64_t memory = ToSize(size);
    const Duration limit = ToTimeout(timeout);
    return Change([&](Client& client, const std::stop_token& stop, const std::shared_ptr<Mailbox>& mailbox) {
      client.ResizeAsync(node, memory, limit, stop, [mailbox](Result<ResizeReport> report) {
        mailbox->Finish([report = std::move(report)] { return ToReport(report); });
      });
    });
  }

  std::unique_ptr<Call> SetQuota(const std::string& name_space, nb::handle size, nb::handle timeout) {
    const std::optional<uint64_t> bytes = ToQuota(size);
    const Duration limit = ToTimeout(timeout);
    return Change([&](Client& client, const std::stop_token& stop, const std::shared_ptr<Mailbox>& mailbox) {
      client.SetQuotaAsync(name_space, bytes, limit, stop, DeliverTo<Status>(mailbox));
    });
  }

 private:
  // A change that went on without its caller could undo a later one, so it stops when the scope ends.
  std::stop_token AsChange(Call& call) {
    std::optional<std::stop_source>& changes = Calls()->changes;
    if (!changes) changes.emplace();
    call.set_result(nb::none());
    call.set_interruptible();
    return changes->get_token();
  }

  template <typename Issue>
  std::unique_ptr<Call> Change(Issue issue) {
    const std::shared_ptr<Client>& client = Open();
    auto call = std::make_unique<Call>();
    const std::stop_token stop = AsChange(*call);
    issue(*client, stop, call->Start());
    return call;
  }

  template <typename Issue>
  std::unique_ptr<Call> AboutKeys(nb::handle keys, nb::handle timeout, bool large, Issue issue) {
    return NewCall(timeout, large, [&](Call& call, Pace& pace) {
      std::vector<std::string> names = ToKeys(keys, pace);
      const std::stop_token stop = AsChange(call);
      Launch(call, pace, [&](Client& client, const std::shared_ptr<Mailbox>& mailbox) {
        issue(client, std::move(names), pace.time_left(), stop, [mailbox](auto results) {
          mailbox->Finish([answers = Answers(std::move(results))]() mutable { return answers.TakeSome(); });
        });
      });
    });
  }

  std::shared_ptr<Scope::Calls> Calls() const {
    if (calls_.expired()) Raise({Code::kTimeout, "the call was given up before it could start"});
    return calls_.lock();
  }

  // The library plans a call on the caller's thread, which for a large one must not hold up Python.
  template <typename Issue>
  void Launch(Call& call, const Pace& pace, Issue issue) {
    std::shared_ptr<Client> client = Open();
    auto& borrowers = Calls()->borrowers;
    const std::shared_ptr<Mailbox> mailbox = call.Start();
    if (!call.loans().empty()) borrowers.push_back(call.mailbox());
    if (!pace.large()) return issue(*client, mailbox);
    WithoutGil([&] {
      issue(*client, mailbox);
      client.reset();
    });
  }

  const std::shared_ptr<Client>& Open() const { return nb::cast<const Connection&>(connection_).Open(); }

  const nb::object connection_;
  const std::weak_ptr<Scope::Calls> calls_;
};

}  // namespace

void DefineCaller(nb::module_& module) {
  // None is let through wherever the conversion has a better message for it.
  const auto any = nb::arg().none();
  const auto flag = nb::arg();
  nb::class_<Scope>(module, "Scope")
      .def(nb::init<nb::object>())
      .def("__enter__", [](const Scope& self) { return Caller(self); })
      .def(
          "__exit__", [](Scope& self, nb::handle, nb::handle, nb::handle) { self.End(); }, any, any, any);

  nb::class_<Caller>(module, "Caller")
      .def("put", &Caller::Put, any, any, any, any, any, any, flag, any, flag)
      .def("put_many", &Caller::PutMany, any, any, any, any, any, flag)
      .def("read", &Caller::Read, any, flag, flag, flag, any, flag)
      .def("stat", &Caller::Stat, any, flag, flag, flag, any, flag)
      .def("view", &Caller::OpenView, any, any, any, flag, flag, any, flag)
      .def("list_keys", &Caller::List, any, any, any)
      .def("clear", &Caller::Clear, any, any)
      .def("explain", &Caller::Explain, any, any, flag)
      .def("pin", &Caller::Pin, any, any, any, flag)
      .def("prefetch", &Caller::Prefetch, any, any, flag)
      .def("set_quota", &Caller::SetQuota, nb::arg(), any, any)
      .def("resize", &Caller::Resize, nb::arg(), any, any)
      .def("drain", &Caller::Drain, nb::arg(), any, flag)
      .def("remove", &Caller::Remove, any, any);
}

}  // namespace rangewell::python
