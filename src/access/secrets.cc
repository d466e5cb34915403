#include "access/secrets.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/pool_address.h"
#include "base/text.h"

namespace rangewell::access {
namespace {

// Whoever can connect gets a proof to test guesses against, so a secret must be beyond guessing.
constexpr size_t kMinSecretBytes = 32;

std::string IdOf(std::string_view secret) { return absl::BytesToHexString(Mac(secret, "id").substr(0, 4)); }

constexpr absl::string_view kRevoke = "revoke";

// What a line that begins with the word `revoke` lists, whether those are names or not.
std::optional<std::vector<std::string>> Revocations(const std::string& line) {
  if (!absl::StartsWithIgnoreCase(line, kRevoke) || IsName(line.substr(kRevoke.size(), 1))) return {};
  const std::string list = line.substr(0, line.find('#')).substr(kRevoke.size());
  const std::vector<std::string> items = absl::StrSplit(list, absl::ByAnyChar(" \t,;:="), absl::SkipEmpty());
  std::vector<std::string> names;
  const auto add = [&](std::string_view item) {
    const std::string name = Unwrapped(item);
    if (name.empty()) return;
    const Result<Token> token = Token::Parse(name);
    names.push_back(token.ok() ? Claims::Parse(token->claims)->name : name);
  };
  for (const std::string& item : items) {
    add(item);
    // Another such line may have been appended where a newline was missing. Both readings count.
    if (&item != &items.back() && absl::EndsWithIgnoreCase(item, kRevoke))
      add(item.substr(0, item.size() - kRevoke.size()));
    if (&item != &items.back() && item.ends_with("pool") && ParsePoolId(items.back()).ok())
      add(item.substr(0, item.rfind("pool")));
  }
  return names;
}

// What the line would revoke if it began at `from`, or anywhere after that, and each name ended where it
// must.
std::set<std::string> PossibleRevocations(const std::string& line, size_t from) {
  std::set<std::string> all;
  for (size_t at = from; at < line.size(); ++at) {
    for (const std::string& item : Revocations(line.substr(at)).value_or(std::vector<std::string>())) {
      const auto end = std::ranges::find_if(item, [](char letter) { return !IsName({&letter, 1}); });
      if (end != item.begin()) all.emplace(item.begin(), end);
    }
  }
  return all;
}

// `# do not revoke a` is also what appending `revoke a` makes of a last line `# do not `.
bool RemarkCouldBeARevocation(const std::string& line) {
  return !PossibleRevocations(line, line.find('#')).empty();
}

}  // namespace

Result<Secrets> Secrets::Parse(std::string_view text) {
  Secrets parsed;
  const std::vector<std::string> lines = LinesOf(std::string(text));
  for (size_t number = 1; number <= lines.size(); ++number) {
    const std::string line = Unwrapped(lines[number - 1]);
    if (RemarkCouldBeARevocation(line)) {
      return Status(
          Code::kInvalid,
          fmt::format(
              "line {} has `revoke` in a remark, as it would if a revocation had been appended to it: "
              "give a revocation a line of its own, or reword or delete the remark. Until then, servers "
              "that are running take it for a revocation",
              number));
    }
    if (const auto names = Revocations(line)) {
      parsed.revoked_.insert(names->begin(), names->end());
      if (!names->empty() && std::ranges::all_of(*names, IsName)) continue;
      return Status(Code::kInvalid, fmt::format("line {} must give only the names of tokens after `revoke`, "
                                                "and any remark after a #",
                                                number));
    }
    std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    std::ranges::transform(words, words.begin(), Unwrapped);
    words.erase(std::ranges::find_if(words, [](const auto& word) { return word.starts_with('#'); }),
                words.end());
    if (words.empty()) continue;
    if (words[0] == "pool") {
      const Result<uint64_t> id = ParsePoolId(words.size() == 2 ? words[1] : "");
      if (!id.ok() || (parsed.pool_id_ != 0 && parsed.pool_id_ != *id)) {
        return Status(Code::kInvalid,
                      fmt::format("line {} must give the 16 hexadecimal digits of one pool's id after "
                                  "`pool`, and no other line may name another",
                                  number));
      }
      parsed.pool_id_ = *id;
      continue;
    }
    if (words.size() > 1 || words[0].size() < kMinSecretBytes || Token::Parse(words[0]).ok()) {
      return Status(Code::kInvalid,
                    fmt::format("line {} is neither `revoke NAME` nor a secret of at least {} "
                                "characters; `rangewell secret` makes one",
                                number, kMinSecretBytes));
    }
    parsed.secrets_.push_back({IdOf(words[0]), words[0]});
  }
  if (parsed.secrets_.empty())
    return Status(Code::kInvalid, "it holds no secret; `rangewell secret` makes one");
  for (const Secret& secret : parsed.secrets_) {
    if (parsed.revoked_.contains(secret.text))
      return Status(Code::kInvalid, "`revoke` names a secret; to end a secret's tokens, delete its line");
  }
  return parsed;
}

void Secrets::AddPossibleRevocationsOf(std::string_view text) {
  for (const std::string& line : LinesOf(std::string(text)))
    revoked_.merge(PossibleRevocations(Unwrapped(line), 0));
}

Result<Token> Secrets::Issue(std::string name, Right right, std::vector<std::string> name_spaces) const {
  const Secret& secret = secrets_.front();
  const Claims claims{secret.id, std::move(name), right, std::move(name_spaces), pool_id_};
  if (Status status = claims.Check(); !status.ok()) return status;
  return Token{claims.ToString(), Mac(secret.text, claims.ToString())};
}

Token Secrets::IssueForServer() const {
  return *Issue("server", Right::kServer, {std::string(kEveryNamespace)});
}

Result<Secrets::Expected> Secrets::Expect(std::string_view text) const {
  const Result<Claims> claims = Claims::Parse(text);
  if (!claims.ok()) return Status(Code::kDenied, claims.status().message());
  const auto secret = std::ranges::find(secrets_, claims->secret_id, &Secret::id);
  if (secret == secrets_.end()) {
    return Status(Code::kDenied,
                  fmt::format("the token '{}' is of a secret that the server does not have: it is "
                              "another pool's, or the secret was replaced",
                              claims->name));
  }
  if (claims->right != Right::kServer && revoked_.contains(claims->name)) {
    return Status(Code::kDenied,
                  fmt::format("the token '{}' has been revoked; ask for a new one", claims->name));
  }
  return Expected{Mac(secret->text, text), Grant(claims->right, claims->name_spaces)};
}

bool Secrets::RevokesTokensOf(const Secrets& earlier) const {
  const auto kept = [&](const Secret& secret) {
    return std::ranges::count(secrets_, secret.text, &Secret::text) > 0;
  };
  return !std::ranges::includes(earlier.revoked_, revoked_) || !std::ranges::all_of(earlier.secrets_, kept);
}

}  // namespace rangewell::access
