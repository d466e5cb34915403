#include "ledger/guard/guard.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <regex>

#include "base/time.h"
#include "ledger/guard/etcd_settings.h"
#include "ledger/guard/http.h"
#include "ledger/guard/note.h"
#include "ledger/guard/snapshot_watch.h"
#include "ledger/guard/survey.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr Duration kBetweenRounds = 50ms;
constexpr Duration kReadAgainEvery = 1s;
constexpr Duration kComplainAfter = 5s;
constexpr Duration kComplainEvery = 1min;

// Says whether the member may start, with a log that has this end. It gives up if the log changes.
Result<bool> HoldBack(const std::vector<std::string>& command, EtcdSettings settings,
                      const std::optional<LogEnd>& end, const Note& note,
                      const std::filesystem::path& note_path, const std::vector<std::string>& http_urls) {
  if (note.VouchesFor(end)) return true;
  const Position own = end ? end->position : Position();
  spdlog::info("this member's disk may be an old one, so it starts when the others make that safe");

  asio::io_context context;
  const std::string claim = fmt::format("{} {} {}{}\n", kHeldBack, own.term, own.index,
                                        settings.joins ? std::string(" ") + kJoins : "");
  for (const std::string& url : settings.listen) {
    auto acceptor = Listen(context, url);
    if (!acceptor.ok()) return acceptor.status();
    asio::co_spawn(context,
                   RefuseAll(std::move(*acceptor), UsesTls(url) ? &settings.listen_tls : nullptr, claim),
                   asio::detached);
  }
  Survey survey(context, settings, http_urls);
  auto read_again_at = Clock::now() + kReadAgainEvery;
  for (auto complain_at = Clock::now() + kComplainAfter;; context.run_for(kBetweenRounds)) {
    const auto others = survey.Take();
    if ((others && MayStart(own, *others)) || note.VouchesFor(end)) return true;
    if (Clock::now() >= read_again_at) {
      if (LogReader(settings.log_folder).ReadToEnd() != end) return false;
      if (auto renewed = EtcdSettings::From(command); renewed.ok())
        settings = *renewed;  // For its certificates.
      read_again_at = Clock::now() + kReadAgainEvery;
    }
    if (Clock::now() < complain_at) continue;
    complain_at = Clock::now() + kComplainEvery;
    if (others && IsAheadOfThoseThatServe(own, *others)) {
      spdlog::error(
          "etcd is held back, since its log is ahead of the members that serve: this disk is from before the "
          "cluster was last started empty, or restored. Replace this member, with an empty disk");
      continue;
    }
    spdlog::warn(
        "etcd is held back until a majority serves without it, or every member is up. Not heard from: [{}]. "
        "Up, but not known to serve at a client URL that can be reached from here, or at --http-urls: [{}]. "
        "If the first are gone for good, and this disk is not an old copy: echo vote > {}",
        fmt::join(survey.Those(Sighting::kSilent), ", "), fmt::join(survey.Those(Sighting::kRunning), ", "),
        note_path.string());
  }
}

}  // namespace

Status RunEtcd(const std::vector<std::string>& command, const std::filesystem::path& note_path,
               const std::vector<std::string>& http_urls) {
  for (const std::string& url : http_urls) {
    if (!std::regex_match(url, std::regex("https?://[^/]+:[0-9]+")))
      return {Code::kInvalid, "--http-urls takes URLs such as https://10.0.0.1:2382, and not " + url};
  }
  const auto settings = EtcdSettings::From(command);
  if (!settings.ok()) return settings.status();
  // First, so that it does not hold the note's lock.
  if (Status status = WatchSnapshots(command, *settings); !status.ok()) return status;
  const auto note = Note::Open(note_path);
  if (!note.ok()) return note.status();
  // An operator may replace the disk while its member waits.
  for (bool cleared = false; !cleared;) {
    const std::optional<LogEnd> end = LogReader(settings->log_folder).ReadToEnd();
    const Result<bool> may_start = HoldBack(command, *settings, end, *note, note_path, http_urls);
    if (!may_start.ok()) return may_start.status();
    cleared = *may_start && LogReader(settings->log_folder).ReadToEnd() == end;
  }
  if (Status status = note->Renew(settings->log_folder); !status.ok()) return status;

  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  execvp(arguments[0], arguments.data());
  return {Code::kInvalid, "cannot run " + command[0] + ": " + std::generic_category().message(errno)};
}

}  // namespace rangewell::guard
