#include "launch/custodian.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <list>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "io/unix_socket.h"

namespace rangewell::launch {
namespace {

using Clock = std::chrono::steady_clock;

// A message is one of these letters, and for a deposit the node's address.
constexpr char kDeposit = 'D';  // With the parcel and the listening socket.
constexpr char kStartingEmpty = 'E';
constexpr char kNotStarting = 'N';  // From a claimant that gives up, and will serve nothing.
constexpr char kParcel = 'P';
constexpr char kContents = 'C';

constexpr size_t kMaxMessageBytes = 512;
constexpr timeval kPatience{.tv_sec = 5};
constexpr int kMillisecondsPerLook = 50;

struct Message {
  std::string text;  // Empty if none came.
  std::vector<io::Descriptor> descriptors;
};

struct Deposit {
  std::string node;
  io::Descriptor parcel;
  io::Descriptor listener;
  Clock::time_point expires;
};

std::string CustodianAddress(const std::string& name) { return "custodian/" + name; }
std::string DepositAddress(const std::string& listen) { return "kept/" + listen; }

Status Failure(const std::string& what) {
  return {Code::kUnavailable, "cannot " + what + ": " + std::generic_category().message(errno)};
}

io::Descriptor WithPatience(int number) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(number, SOL_SOCKET, option, &kPatience, sizeof kPatience);
  return io::Descriptor(number);
}

// Any user can take a name that is known in advance. A socket whose name is taken gets a *substitute*: this,
// and a random number.
std::string SubstitutePrefix(const std::string& address) {
  return fmt::format("substitute/{:016x}/", StableHash(address));
}

// Anybody may have made them.
std::set<std::string> SocketsUnder(const std::string& prefix) {
  std::set<std::string> found;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    if (const size_t at = line.find(prefix); at != std::string::npos) found.insert(line.substr(at));
  }
  return found;
}

// kMiss if nobody listens there, and kBusy if its queue is full, which another user's may be for ever.
Result<io::Descriptor> ConnectAtOnce(const std::string& address) {
  io::Descriptor made = WithPatience(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const io::SocketName name(address);
  if (!made || connect(made.number(), name.data(), name.size()) != 0) {
    if (errno == EAGAIN) return Status(Code::kBusy, "the Unix socket @rangewell/" + address + " is busy");
    if (errno != ECONNREFUSED && errno != EPROTOTYPE)
      return Failure("connect to the Unix socket @rangewell/" + address);
    return Status(Code::kMiss, "nothing listens on the Unix socket @rangewell/" + address);
  }
  if (io::UserOfPeer(made.number()) != geteuid())
    return Status(Code::kDenied, "the Unix socket @rangewell/" + address + " is another user's");
  fcntl(made.number(), F_SETFL, 0);
  return made;
}

// To this user's socket of that name, or else its substitute. A failure is that of the name itself.
Result<io::Descriptor> Connect(const std::string& address, Duration patience = kPatience.tv_sec * 1s) {
  for (const auto deadline = Clock::now() + patience;; std::this_thread::sleep_for(1ms)) {
    Result<io::Descriptor> named = ConnectAtOnce(address);
    if (named.ok()) return named;
    bool busy = named.status().code() == Code::kBusy;
    for (const std::string& substitute : SocketsUnder(SubstitutePrefix(address))) {
      Result<io::Descriptor> other = ConnectAtOnce(substitute);
      if (other.ok()) return other;
      busy |= other.status().code() == Code::kBusy;
    }
    if (!busy || Clock::now() >= deadline) return named;
  }
}

Result<io::Descriptor> Listen(const std::string& address) {
  if (Connect(address, 0s).ok())
    return Status(Code::kUnavailable, "this user already listens on the Unix socket @rangewell/" + address);
  io::Descriptor listener = WithPatience(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const auto listen_at = [&](const io::SocketName& name) {
    return bind(listener.number(), name.data(), name.size()) == 0 &&
           listen(listener.number(), SOMAXCONN) == 0;
  };
  if (listen_at(io::SocketName(address))) return listener;
  if (errno == EADDRINUSE) {
    spdlog::warn("the name @rangewell/{} is taken, so another is used; `ss -xap` shows who has it", address);
    std::random_device random;
    if (listen_at(
            io::SocketName(fmt::format("{}{:08x}{:08x}", SubstitutePrefix(address), random(), random()))))
      return listener;
  }
  return Failure("listen on the Unix socket @rangewell/" + address);
}

io::Descriptor Accept(const io::Descriptor& listener) {
  return WithPatience(accept4(listener.number(), nullptr, nullptr, SOCK_CLOEXEC));
}

bool Send(const io::Descriptor& socket, std::string text, std::span<const io::Descriptor> descriptors = {}) {
  const iovec bytes{text.data(), text.size()};
  return io::SendWithDescriptors(socket.number(), {&bytes, 1}, descriptors) > 0;
}

Message Receive(const io::Descriptor& socket) {
  Message message{std::string(kMaxMessageBytes, '\0')};
  iovec room{message.text.data(), message.text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(io::kMaxDescriptorsPerMessage * sizeof(int))> control{};
  msghdr received{
      .msg_iov = &room, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  // With a timeout, a call also fails when its process has been stopped and continued.
  const ssize_t bytes = TEMP_FAILURE_RETRY(recvmsg(socket.number(), &received, MSG_CMSG_CLOEXEC));
  if (bytes <= 0) return {};
  message.descriptors = io::DescriptorsIn(received);
  message.text.resize((received.msg_flags & MSG_CTRUNC) != 0 ? 0 : bytes);
  return message;
}

Status Tell(const std::string& name, std::string text, std::span<const io::Descriptor> descriptors = {}) {
  const Result<io::Descriptor> custodian = Connect(CustodianAddress(name));
  if (!custodian.ok()) return custodian.status();
  return Send(*custodian, std::move(text), descriptors) ? Status() : Failure("write to the custodian");
}

// Says whether the deposit is over.
bool HandOver(const Deposit& deposit) {
  const io::Descriptor claimant = Accept(deposit.listener);
  const std::optional<uid_t> user = io::UserOfPeer(claimant.number());
  // Root gets nothing either, but may well be running a node there.
  if (user != geteuid() && user != 0) return false;
  if (char word = 0;
      user == geteuid() && recv(claimant.number(), &word, 1, MSG_DONTWAIT) == 1 && word == kNotStarting)
    return false;
  if (user == geteuid() && Send(claimant, {kParcel}, {&deposit.parcel, 1})) {
    spdlog::info("the node {} has taken its memory back", deposit.node);
  } else {
    spdlog::warn("freeing the memory of the node {}, which has started without it", deposit.node);
  }
  return true;
}

void Serve(const io::Descriptor& node, const CustodianOptions& options, std::list<Deposit>& deposits) {
  if (io::UserOfPeer(node.number()) != geteuid()) return;
  Message message = Receive(node);
  if (message.text.starts_with(kDeposit) && message.descriptors.size() == 2) {
    deposits.push_back({message.text.substr(1), std::move(message.descriptors[0]),
                        std::move(message.descriptors[1]), Clock::now() + FromSeconds(options.keep_for)});
    spdlog::info("keeping the memory of the node {} for {} s", deposits.back().node, options.keep_for);
  } else if (message.text.starts_with(kStartingEmpty) && !options.many_nodes) {
    for (const Deposit& deposit : std::exchange(deposits, {})) {
      spdlog::warn(
          "freeing the memory of the node {}, since one has started at another address. A custodian of "
          "several "
          "nodes needs --many-nodes",
          deposit.node);
    }
  }
}

}  // namespace

Status RunCustodian(const CustodianOptions& options, const std::function<bool()>& stop) {
  const Result<io::Descriptor> listener = Listen(CustodianAddress(options.name));
  if (!listener.ok())
    return {Code::kUnavailable, listener.status().message() + ". Is a custodian running already?"};
  spdlog::info("custodian {} is ready", options.name);
  for (std::list<Deposit> deposits; !stop();) {
    std::vector<pollfd> sockets{{listener->number(), POLLIN}};
    for (const Deposit& deposit : deposits) sockets.push_back({deposit.listener.number(), POLLIN});
    poll(sockets.data(), sockets.size(), kMillisecondsPerLook);
    deposits.remove_if([socket = sockets.begin()](const Deposit& deposit) mutable {
      if ((++socket)->revents != 0 && HandOver(deposit)) return true;
      if (Clock::now() < deposit.expires) return false;
      spdlog::warn("freeing the memory of the node {}, which has not come back", deposit.node);
      return true;
    });
    if (sockets.front().revents != 0) Serve(Accept(*listener), options, deposits);
  }
  return {};
}

Status FindCustodian(const std::string& name) { return Connect(CustodianAddress(name)).status(); }

Status DepositWithCustodian(const std::string& name, const std::string& listen,
                            std::span<const io::Descriptor> descriptors) {
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data());
  const io::Descriptor inlet(ends[0]);
  std::array<io::Descriptor, 2> deposit{io::Descriptor(ends[1]), io::Descriptor()};
  while (!descriptors.empty()) {
    const size_t count = std::min(descriptors.size(), io::kMaxDescriptorsPerMessage);
    if (!Send(inlet, {kContents}, descriptors.first(count))) return Failure("queue the memory's descriptors");
    descriptors = descriptors.subspan(count);
  }
  Result<io::Descriptor> listener = Listen(DepositAddress(listen));
  if (!listener.ok()) return listener.status();
  deposit[1] = std::move(*listener);
  return Tell(name, kDeposit + listen, deposit);
}

Result<std::vector<io::Descriptor>> ClaimDeposit(const std::string& listen,
                                                 const std::function<bool()>& stop) {
  std::vector<io::Descriptor> descriptors;
  const Result<io::Descriptor> custodian = Connect(DepositAddress(listen));
  if (custodian.status().code() == Code::kMiss) return descriptors;
  if (!custodian.ok()) return custodian.status();
  const auto patient_until = Clock::now() + kPatience.tv_sec * 1s;
  bool complained = false;
  for (pollfd socket{custodian->number(), POLLIN}; poll(&socket, 1, kMillisecondsPerLook) <= 0;) {
    if (Clock::now() < patient_until) continue;
    if (stop() && Send(*custodian, {kNotStarting}))
      return Status(Code::kTimeout, "stopped while it waited for its custodian, which keeps its memory");
    if (!std::exchange(complained, true))
      spdlog::warn(
          "waiting for the custodian that has this node's memory: resume it, or kill it to start empty");
  }
  const Message answer = Receive(*custodian);
  if (!answer.text.starts_with(kParcel) || answer.descriptors.size() != 1)
    return Status(Code::kUnavailable, "its custodian does not answer");
  for (Message part; !(part = Receive(answer.descriptors.front())).text.empty();)
    std::ranges::move(part.descriptors, std::back_inserter(descriptors));
  return descriptors;
}

Result<std::string> ReturnDeposit(const std::string& name, const std::string& listen,
                                  std::span<const io::Descriptor> descriptors) {
  std::vector<std::string> names = {name};
  for (const std::string& address : SocketsUnder(CustodianAddress("")))
    names.push_back(address.substr(CustodianAddress("").size()));
  const auto keeper =
      std::ranges::find_if(names, [](const std::string& each) { return FindCustodian(each).ok(); });
  if (keeper == names.end()) return Status(Code::kMiss, "this user runs none");
  // The one that had it may not yet have closed the deposit's socket.
  for (const auto deadline = Clock::now() + kPatience.tv_sec * 1s;; std::this_thread::sleep_for(1ms)) {
    const Status status = DepositWithCustodian(*keeper, listen, descriptors);
    if (status.ok()) return *keeper;
    if (Clock::now() >= deadline) return status;
  }
}

Status TellCustodianOfEmptyStart(const std::string& name) { return Tell(name, {kStartingEmpty}); }

}  // namespace rangewell::launch
