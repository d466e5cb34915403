// `rangewell ls` and `clear`.

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <atomic>
#include <future>

#include "base/json.h"
#include "base/values.h"
#include "cli/commands.h"
#include "cli/confirm.h"
#include "cli/connect.h"

namespace rangewell::cli {
namespace {

// A key may have any bytes, and must neither pass for two lines nor steer the terminal.
std::string AsLine(const std::string& key) {
  const bool plain = std::ranges::none_of(key, [](unsigned char c) { return c < ' ' || c == 0x7f; });
  return plain && !key.starts_with('"') ? key : '"' + absl::Utf8SafeCEscape(key) + '"';
}

std::string AsJson(const ListedObject& object) {
  using Json = nlohmann::ordered_json;
  const auto text = [](const Json& value, Json::error_handler_t bad_bytes) {
    return value.dump(-1, ' ', false, bad_bytes);
  };
  Json fields = {
      {"key", object.key}, {"size", object.size}, {"ttl", object.ttl ? Json(Seconds(*object.ttl)) : Json()}};
  if (text(fields["key"], Json::error_handler_t::replace) !=
      text(fields["key"], Json::error_handler_t::ignore))
    fields["key_hex"] = absl::BytesToHexString(object.key);  // It is not UTF-8.
  return text(fields, Json::error_handler_t::replace);
}

}  // namespace

Status List(const PoolOptions& pool, const std::string& prefix, bool json) {
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  ListOptions options{.prefix = prefix, .timeout = FromSeconds(pool.timeout)};
  bool any = false;
  do {
    Result<ListPage> page = (*client)->List(options);
    if (!page.ok()) return page.status();
    for (const ListedObject& object : page->objects) {
      json ? fmt::print("{}\n  {}", std::exchange(any, true) ? ',' : '[', AsJson(object))
           : fmt::print("{}\n", AsLine(object.key));
    }
    options.cursor = std::move(page->next);
  } while (!options.cursor.empty());
  if (json) fmt::print("{}]\n", any ? '\n' : '[');
  return {};
}

Status Clear(const PoolOptions& pool, const ClearCommand& command) {
  if (Status valid = command.prefix ? CheckClearedPrefix(*command.prefix) : Status(); !valid.ok())
    return valid;
  const std::string only = command.prefix ? " with the prefix " + AsLine(*command.prefix) : "";
  // Before the client, whose threads write to them.
  std::atomic<uint32_t> percent = 0;
  std::atomic<uint64_t> objects = 0;
  std::promise<Result<uint64_t>> outcome;
  const auto client = Connect(pool);
  if (!client.ok()) return client.status();
  if (!command.yes) {
    const std::string question =
        fmt::format("Remove every object of the namespace '{}'{} from {}?", pool.name_space, only,
                    pool.address.empty() ? "the local pool" : "the pool at " + pool.address);
    if (Status confirmed = Confirm(question, "nothing was removed"); !confirmed.ok()) return confirmed;
  }

  const auto count = [&](const ClearProgress& progress) {
    percent = 100 * progress.shards_cleared / std::max(progress.shards, 1U);
    objects = progress.objects;
  };
  std::future<Result<uint64_t>> ended = outcome.get_future();
  const ClearOptions options{FromSeconds(command.timeout), count};
  const auto done = [&](Result<uint64_t> result) { outcome.set_value(std::move(result)); };
  command.prefix ? (*client)->ClearPrefixAsync(*command.prefix, options, {}, done)
                 : (*client)->ClearAsync(options, done);
  // A terminal has one line redrawn. A log gets a line for each change.
  const bool terminal = isatty(STDERR_FILENO) != 0;
  std::string shown;
  for (bool ready = false; !ready;) {
    ready = ended.wait_for(terminal ? 200ms : 1s) == std::future_status::ready;
    const std::string line = fmt::format("{:3}%  {} removed", percent.load(), objects.load());
    if (std::exchange(shown, line) != line) Remark("{}{}", line, terminal ? "\r" : "\n");
  }
  if (terminal) Remark("\n");
  const Result<uint64_t> removed = ended.get();
  if (removed.ok())
    fmt::print("cleared {}: removed {} object{}{}\n", pool.name_space, *removed, *removed == 1 ? "" : "s",
               only);
  return removed.status();
}

}  // namespace rangewell::cli
