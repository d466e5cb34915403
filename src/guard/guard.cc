#include "guard/guard.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "guard/etcd_settings.h"
#include "guard/http.h"
#include "guard/note.h"
#include "ledger/etcd_json.h"

namespace rangewell::guard {
namespace {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

constexpr Duration kBetweenRounds = 50ms;
constexpr Duration kReadAgainEvery = 1s;
constexpr Duration kComplainAfter = 5s;
constexpr Duration kComplainEvery = 1min;
// At its peer port, a member that is held back answers with this word and where its log ends.
constexpr char kHeldBack[] = "held-back";

// Asks the other members how they stand.
class Survey {
 public:
  explicit Survey(const EtcdSettings& settings) : settings_(settings), others_(settings.others) {}

  std::vector<Sighting> Take(asio::io_context& context) {
    for (;;) {
      const std::vector<std::string> asked = others_;
      std::vector<Sighting> sightings(asked.size());
      size_t unanswered = asked.size();
      for (size_t i = 0; i < asked.size(); ++i)
        asio::co_spawn(context, Look(asked[i], sightings[i]),
                       [&](const std::exception_ptr&) { --unanswered; });
      while (unanswered > 0) context.run_one();
      silent_.clear();
      for (size_t i = 0; i < asked.size(); ++i) {
        if (sightings[i].state == Sighting::kSilent) silent_.push_back(asked[i]);
      }
      if (std::ranges::is_permutation(asked, others_)) return sightings;
      context.run_for(kBetweenRounds);
    }
  }

  const std::vector<std::string>& silent() const { return silent_; }

 private:
  asio::awaitable<void> Look(const std::string& url, Sighting& sighting) {
    const std::optional<Answer> answer = co_await Ask(url, settings_.peer_tls, "/members", "");
    if (!answer) co_return;
    std::istringstream words(answer->body);
    if (std::string word; words >> word >> sighting.log.term >> sighting.log.index && word == kHeldBack) {
      sighting.state = Sighting::kHeldBack;
      sighting.wins_ties = url < settings_.self;
      co_return;
    }
    const std::optional<std::string> client_url = ClientUrlOf(answer->body, url);
    if (!client_url) co_return;
    sighting.state = Sighting::kRunning;
    if (client_url->empty()) co_return;
    const ledger::etcd::Request probe = ledger::etcd::ProbeRequest();
    const std::optional<Answer> read =
        co_await Ask(*client_url, settings_.client_tls, probe.path, probe.body);
    if (!read || !read->ok) co_return;
    sighting.state = Sighting::kCurrent;
    others_ = Voters(answer->body);  // Members may have been replaced since --initial-cluster was written.
  }

  // Gives the client URL of the member at `url`, if it has one yet. None if it is of another cluster.
  std::optional<std::string> ClientUrlOf(const std::string& list, const std::string& url) const {
    bool ours = false;
    std::string client_url;
    for (const nlohmann::json& member : nlohmann::json::parse(list)) {
      ours |= IsAt(member, settings_.self);
      if (IsAt(member, url) && member.contains("clientURLs")) client_url = member["clientURLs"].at(0);
    }
    return ours ? std::optional(client_url) : std::nullopt;
  }

  std::vector<std::string> Voters(const std::string& list) const {
    std::vector<std::string> urls;
    for (const nlohmann::json& member : nlohmann::json::parse(list)) {
      if (!IsAt(member, settings_.self) && !member.value("isLearner", false))
        urls.push_back(member.at("peerURLs").at(0));
    }
    return urls;
  }

  static bool IsAt(const nlohmann::json& member, const std::string& url) {
    return std::ranges::count(member.at("peerURLs").get<std::vector<std::string>>(), url) > 0;
  }

  const EtcdSettings& settings_;
  std::vector<std::string> others_;
  std::vector<std::string> silent_;
};

// Says whether the member may start, with a log that has this end. It gives up if the log changes.
Result<bool> HoldBack(const EtcdSettings& settings, const std::optional<LogEnd>& end, const Note& note,
                      const std::filesystem::path& note_path) {
  if (note.VouchesFor(end)) return true;
  const Position own = end ? end->position : Position();
  spdlog::info("this member's disk may be an old one, so it starts when the others make that safe");

  asio::io_context context;
  auto acceptor = Listen(context, settings.listen);
  if (!acceptor.ok()) return acceptor.status();
  asio::co_spawn(
      context,
      RefuseAll(std::move(*acceptor), settings.listen.starts_with("https:") ? settings.peer_tls : nullptr,
                fmt::format("{} {} {}\n", kHeldBack, own.term, own.index)),
      asio::detached);
  Survey survey(settings);
  auto read_again_at = Clock::now() + kReadAgainEvery;
  for (auto complain_at = Clock::now() + kComplainAfter;; context.run_for(kBetweenRounds)) {
    if (MayStart(own, survey.Take(context)) || note.VouchesFor(end)) return true;
    if (Clock::now() >= read_again_at) {
      if (LogReader(settings.log_folder).ReadToEnd() != end) return false;
      read_again_at = Clock::now() + kReadAgainEvery;
    }
    if (Clock::now() < complain_at) continue;
    complain_at = Clock::now() + kComplainEvery;
    spdlog::warn(
        "etcd is held back until a majority serves without it, or every member is up. Not heard from: [{}]. "
        "If "
        "those are gone for good, and this disk is not an old copy: echo vote > {}",
        fmt::join(survey.silent(), ", "), note_path.string());
  }
}

}  // namespace

Status RunEtcd(const std::vector<std::string>& command, const std::filesystem::path& note_path) {
  const auto settings = EtcdSettings::From(command);
  if (!settings.ok()) return settings.status();
  const auto note = Note::Open(note_path);
  if (!note.ok()) return note.status();
  // An operator may replace the disk while its member waits.
  for (bool cleared = false; !cleared;) {
    const std::optional<LogEnd> end = LogReader(settings->log_folder).ReadToEnd();
    const Result<bool> may_start = HoldBack(*settings, end, *note, note_path);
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
