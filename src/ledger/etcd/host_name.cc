#include "ledger/etcd/host_name.h"

#include <netdb.h>

#include <cstring>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include "ledger/sleep.h"

namespace rangewell::ledger::etcd {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kOverdueAfter = 50ms;
constexpr Duration kFirstOverdueAfter = 1s;  // The caller may have other members to try.
constexpr Duration kLookForAnswerEvery = 1ms;

// None if the name server gave no answer.
std::optional<HostName::Endpoints> LookUp(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  HostName::Endpoints endpoints;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found); error != 0)
    return error == EAI_NONAME ? std::optional(endpoints) : std::nullopt;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next)
    std::memcpy(endpoints.emplace_back().data(), entry->ai_addr, entry->ai_addrlen);
  freeaddrinfo(found);
  return endpoints;
}

}  // namespace

struct HostName::Shared {
  std::mutex mutex;
  Endpoints last_answer;
  uint64_t lookups_ended = 0;
  std::optional<Deadline> lookup_began;
};

HostName::HostName(std::string host, uint16_t port)
    : host_(std::move(host)), port_(port), shared_(std::make_shared<Shared>()) {}

boost::asio::awaitable<HostName::Endpoints> HostName::Resolve(Deadline deadline) const {
  boost::system::error_code is_a_name;
  const auto numeric = boost::asio::ip::make_address(host_, is_a_name);
  if (!is_a_name) co_return Endpoints(1, {numeric, port_});

  for (const uint64_t lookup = BeginLookup();; co_await Sleep(kLookForAnswerEvery)) {
    if (std::optional<Endpoints> answer = AnswerTo(lookup, deadline)) co_return *answer;
  }
}

uint64_t HostName::BeginLookup() const {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->lookup_began) return shared_->lookups_ended;
  try {
    std::thread([shared = shared_, host = host_, port = port_] {
      std::optional<Endpoints> answer = LookUp(host, port);
      const std::lock_guard ending(shared->mutex);
      if (answer) shared->last_answer = std::move(*answer);
      shared->lookup_began.reset();
      ++shared->lookups_ended;
    }).detach();
  } catch (const std::system_error&) {
    return shared_->lookups_ended++;  // As if the name server had given no answer.
  }
  shared_->lookup_began = Clock::now();
  return shared_->lookups_ended;
}

std::optional<HostName::Endpoints> HostName::AnswerTo(uint64_t lookup, Deadline deadline) const {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->lookups_ended > lookup) return shared_->last_answer;
  const Duration patience = shared_->last_answer.empty() ? kFirstOverdueAfter : kOverdueAfter;
  if (Clock::now() < std::min(deadline, *shared_->lookup_began + patience)) return std::nullopt;
  return shared_->last_answer;
}

}  // namespace rangewell::ledger::etcd
