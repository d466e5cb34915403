#include "access/key_sources.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>

#include "access/cryptography.h"
#include "base/text.h"
#include "base/time.h"
#include "io/fork_guard.h"

namespace rangewell::access {
namespace {

constexpr Duration kLookEvery = 1s;

// The path is not quoted if the file is missing, since it may be the secret itself, given in the wrong place.
template <typename T>
Result<T> Load(const TextOrFile& source, std::string_view what) {
  const Result<std::string> text = source.file.empty() ? source.text : ReadTextFile(source.file);
  if (!text.ok()) {
    return Status(Code::kInvalid, fmt::format("cannot read the {} file: {}", what, text.status().message()));
  }
  Result<T> parsed = T::Parse(*text);
  if (parsed.ok()) return parsed;
  return Status(Code::kInvalid,
                fmt::format("cannot use the {}{}: {}", what, source.file.empty() ? "" : " in " + source.file,
                            parsed.status().message()));
}

// Contents, not times: a mounted secret changes by having a link above it swapped.
std::map<std::string, std::string> ContentsOfFiles(const KeySources& sources) {
  std::map<std::string, std::string> contents;
  for (const std::string& path : {sources.token.file, sources.secrets.file, sources.tls.authority,
                                  sources.tls.certificate, sources.tls.key}) {
    if (path.empty()) continue;
    const Result<std::string> text = ReadTextFile(path);
    contents[path] = text.ok() ? *text : "";
  }
  return contents;
}

// The process may change its folder later.
KeySources WithAbsolutePaths(KeySources sources) {
  for (std::string* path : {&sources.token.file, &sources.secrets.file, &sources.tls.authority,
                            &sources.tls.certificate, &sources.tls.key}) {
    std::error_code error;
    const std::filesystem::path absolute = std::filesystem::absolute(*path, error);
    if (!error) *path = absolute.string();
  }
  return sources;
}

// The TLS files, unless their certificate has a fault that `old`'s lacked. `in_use` then describes the new
// one.
Result<Keys> LoadRenewal(const KeySources& sources, const io::TlsContext::Ptr& old,
                         io::CertificateReport& in_use) {
  Result<Keys> keys = LoadKeys({.tls = sources.tls});
  if (!keys.ok() || !keys->tls) return keys;
  const io::CertificateReport report = io::CheckOwnCertificate(*keys->tls, sources.host, sources.for_etcd);
  // A change of the authorities alone is never held up.
  for (size_t check = 0; check < report.size() && !keys->tls->HasCertificateOf(*old); ++check) {
    // One that only some peers accept is better than one that has expired.
    const bool counts = check == io::kAsServer || !io::OwnCertificateHasExpired(*old);
    const Status& fault = report.at(check);
    const bool as_before = fault.code() != Code::kDenied && fault.message() == in_use.at(check).message();
    if (counts && !fault.ok() && !as_before) return fault;
  }
  in_use = report;
  return keys;
}

}  // namespace

struct KeyWatcher::Shared {
  std::mutex mutex;
  std::condition_variable changed;
  bool stopped = false;
  bool reading = false;  // A file on a dead mount can keep it there for good.
};

void KeyWatcher::Watch(const std::shared_ptr<Shared>& shared, const KeySources& sources,
                       std::map<std::string, std::string> seen, io::CertificateReport in_use,
                       Credentials& credentials) {
  // Whether the token or secrets, and the TLS files, could be used. Time alone may mend a failure, so the
  // files are then tried again though they have not changed.
  constexpr std::pair kBothUsable(true, true);
  std::pair usable = kBothUsable;
  std::unique_lock lock(shared->mutex);
  while (!shared->changed.wait_for(lock, kLookEvery, [&] { return shared->stopped; })) {
    shared->reading = true;
    lock.unlock();
    std::map<std::string, std::string> contents = ContentsOfFiles(sources);
    std::optional<io::ForkGuard> guard;  // Before the lock, since whoever stops this thread may hold one.
    const bool changed = std::exchange(seen, contents) != contents;
    if (changed || usable != kBothUsable) guard.emplace();
    lock.lock();
    shared->reading = false;
    if (shared->stopped) return;
    if (!guard) continue;
    // One by one, so that a certificate that cannot be used holds up no revocation.
    Result<Keys> keys =
        LoadKeys({.token = sources.token, .secrets = sources.secrets, .only_user = sources.only_user});
    const Result<Keys> tls = LoadRenewal(sources, credentials.keys()->tls, in_use);
    const Status status = keys.ok() ? tls.status() : keys.status();
    Keys next = keys.ok() ? std::move(*keys) : *credentials.keys();
    // A slip on another line must not keep a token valid.
    if (!keys.ok() && next.secrets) next.secrets->AddPossibleRevocationsOf(contents[sources.secrets.file]);
    next.tls = tls.ok() ? tls->tls : credentials.keys()->tls;
    const std::pair before = std::exchange(usable, {keys.ok(), tls.ok()});
    const bool news = changed || usable != before;
    if (news) credentials.Replace(std::move(next));
    io::FreeOpenSslThreadState();
    // A client is a guest in its process, whose output is not ours to write to.
    if (!news || (sources.secrets.empty() && sources.tls.key.empty())) continue;
    if (status.ok()) {
      spdlog::info("the secrets or certificates have changed, and the new ones are in use");
    } else {
      spdlog::error("keeping the secrets or certificates that were in use: {}", status.message());
    }
  }
}

KeyWatcher::~KeyWatcher() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(shared_->mutex);
  shared_->stopped = true;
  const bool may_be_stuck = shared_->reading;
  lock.unlock();
  shared_->changed.notify_one();
  may_be_stuck ? thread_.detach() : thread_.join();
}

Result<Keys> LoadKeys(const KeySources& sources) {
  if (Status status = CheckCryptography(); !status.ok()) return status;
  Keys keys{.only_user = sources.only_user};
  if (!sources.secrets.empty()) {
    auto secrets = Load<Secrets>(sources.secrets, "secret");
    if (!secrets.ok()) return secrets.status();
    keys = Keys::OfServer(std::move(*secrets));
  } else if (!sources.token.empty()) {
    auto token = Load<Token>(sources.token, "token");
    if (!token.ok()) return token.status();
    keys.token = std::move(*token);
  }
  if (!sources.tls.empty()) {
    auto tls = io::TlsContext::Load(sources.tls);
    if (!tls.ok()) return tls.status();
    keys.tls = std::move(*tls);
  }
  return keys;
}

Result<KeyWatcher> KeyWatcher::Start(const KeySources& sources) {
  const KeySources watched = WithAbsolutePaths(sources);
  std::map<std::string, std::string> seen = ContentsOfFiles(watched);
  const io::ForkGuard guard;  // Only now, so that a file which blocks holds up no fork.
  Result<Keys> keys = LoadKeys(sources);
  if (!keys.ok()) return keys.status();
  io::CertificateReport report;
  if (keys->tls) report = io::CheckOwnCertificate(*keys->tls, sources.host, sources.for_etcd);
  KeyWatcher watcher;
  watcher.credentials_ = std::make_shared<Credentials>(std::move(*keys));
  if (!seen.empty()) {
    watcher.shared_ = std::make_shared<Shared>();
    watcher.thread_ = std::thread(Watch, watcher.shared_, watched, std::move(seen), report,
                                  std::ref(*watcher.credentials_));
  }
  return watcher;
}

}  // namespace rangewell::access
