#include "replay/message_watch.h"

#include <absl/strings/str_split.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/ids.h"
#include "common/clock.h"

namespace rangewell::bench {

MessageWatch::MessageWatch(const std::vector<std::string>& sites, double from, double seconds)
    : seconds_(static_cast<size_t>(std::max(seconds, 0.0))) {
  for (const std::string& site : sites) threads_.emplace_back([this, site, from] { Watch(site, from); });
}

MessageWatch::Counts MessageWatch::Ask(const std::string& site) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(std::chrono::milliseconds(900));
  stream.connect(HostOf(site), site.substr(site.rfind(':') + 1));
  stream << "GET /metrics/messages HTTP/1.0\r\n\r\n" << std::flush;
  Counts counts;
  // Such as: rangewell_meta_messages_total{direction="sent",kind="order"} 12
  for (std::string line; std::getline(stream, line);) {
    const std::vector<std::string> parts = absl::StrSplit(line, '"');
    if (parts.size() != 5) continue;
    counts[{parts[1], parts[3], parts[0].find("bytes") != std::string::npos}] =
        static_cast<uint64_t>(std::atof(parts[4].c_str() + 1));
  }
  return stream.error() == boost::asio::error::eof ? counts : Counts();
}

void MessageWatch::Watch(const std::string& site, double from) {
  SleepUntil(from);
  Counts before = Ask(site);
  for (size_t second = 0; second < seconds_.size(); ++second) {
    SleepUntil(from + static_cast<double>(second + 1));
    Counts now = Ask(site);
    if (now.empty()) continue;
    const bool restarted =
        std::ranges::any_of(before, [&](auto& old) { return now[old.first] < old.second; });
    if (restarted) before.clear();
    const std::lock_guard lock(mutex_);
    for (const auto& [what, count] : now) {
      if (count > before[what]) seconds_[second][what] += count - before[what];
    }
    before = std::move(now);
  }
}

Report MessageWatch::BySecond() {
  threads_.clear();
  Report rows = Report::array();
  for (const Counts& counts : seconds_) {
    std::array<uint64_t, 2> totals = {};
    Report kinds = {{"sent", Report::object()}, {"received", Report::object()}};
    for (const auto& [what, count] : counts) {
      const auto& [direction, kind, unit] = what;
      kinds[direction][kind][unit] = count;
      totals.at(unit) += count;
    }
    rows.push_back({{"second", rows.size()}, {"messages", totals[0]}, {"bytes", totals[1]}});
    rows.back().update(kinds);
  }
  return rows;
}

}  // namespace rangewell::bench
