// An exhaustive model of the rounds of one put: an owner, its standby, and two or three holders, which may
// crash, evict, shed or never have been written to. It shares no code with the product. `make test-model` builds
// and runs it, and journal/cheap-puts.md has what it shows.
//
// A design is a list of rounds. The owner sends a round's orders together, and begins the next when all have been
// answered yes. After a no it aborts, if it has ordered nobody to publish, and otherwise asks the writer to make
// the put good. It may also die at any point, which is the same as taking no further step.
#include <algorithm>
#include <array>
#include <cstdio>
#include <set>
#include <string>
#include <vector>

// A round has a letter for each holder, and a last one for the standby. The first holder is the keeper.
enum Order : char { kNothing = '-', kPrepare = 'p', kCommit = 'c', kConfirm = 'f', kSpare = 's', kMirror = 'm' };

struct Design {
  const char* name;
  std::vector<std::string> rounds;
  std::string breaks;  // The promises that it is known to break, by their letters.
  std::string unanswered = "";  // Orders that follow the acknowledgement.
};

const Design kDesigns[] = {
    {"a spare after the confirmation", {"ppm", "cc-", "ff-"}, "", "-s-"},
    {"the spare's order confirms (built)", {"ppm", "cc-", "fs-"}, ""},
    {"the same, with three replicas", {"pppm", "ccc-", "fss-"}, ""},
    {"one replica", {"pm", "c-"}, ""},
    {"a chain", {"p-m", "-c-", "c--", "-s-"}, ""},
    {"no confirmation", {"ppm", "cc-"}, "T", "-s-"},
    {"only the spare confirms", {"ppm", "cc-", "-s-"}, "T"},
    {"only the keeper confirms", {"ppm", "cc-", "f--"}, "T", "-s-"},
    {"a chain with no confirmation", {"p-m", "-c-", "c--"}, "T", "-s-"},
    {"the standby hears beside the commit", {"pp-", "ccm", "fs-"}, "S"},
    {"nobody prepares", {"--m", "cc-", "fs-"}, "W"},
    {"one publishes in place of preparing", {"pcm", "c--", "-s-"}, "SW"},
};

struct State {
  enum Stage : char { kNeverWritten, kSealed, kPrepared, kPublished, kIsSpare, kGone };
  std::array<Stage, 3> holders{};
  size_t round = 0;
  unsigned delivered = 0;  // Of this round's orders. The answers may take any time, which changes nothing.
  bool refused = false;
  bool mirrored = false;
  bool ghost_together = false;
  auto operator<=>(const State&) const = default;
};

class Search {
 public:
  explicit Search(const Design& design) : design_(design), count_(design.rounds[0].size() - 1) {
    for (unsigned written = 0; written < 1U << count_; ++written) {
      State start;
      for (size_t i = 0; i < count_; ++i) start.holders[i] = written >> i & 1 ? State::kSealed : State::kNeverWritten;
      Visit(start);
    }
  }

  // T: the put is acknowledged, though its replicas were never readable together.
  // S: a holder publishes before the standby knows.
  // W: a holder publishes on the writer's word, though another was never written to.
  std::string broken() const { return {broken_.begin(), broken_.end()}; }
  bool can_succeed() const { return can_succeed_; }
  size_t states() const { return seen_.size(); }

 private:
  static bool Readable(State::Stage stage) { return stage == State::kPublished || stage == State::kIsSpare; }

  static bool Obey(char order, State::Stage& stage) {
    const bool able = order == kPrepare  ? stage == State::kSealed
                      : order == kCommit ? stage == State::kSealed || stage == State::kPrepared
                                         : Readable(stage);
    if (able && order != kConfirm)
      stage = order == kPrepare ? State::kPrepared : order == kCommit ? State::kPublished : State::kIsSpare;
    return able;
  }

  void Visit(State state) {
    const auto begin = state.holders.begin(), end = begin + count_;
    state.ghost_together |= std::all_of(begin, end, Readable);
    if (!seen_.insert(state).second) return;
    if (std::any_of(begin, end, Readable)) {
      if (!state.mirrored) broken_.insert('S');
      if (std::count(begin, end, State::kNeverWritten) > 0) broken_.insert('W');
    }
    if (state.round == design_.rounds.size()) {
      can_succeed_ = true;
      if (!state.ghost_together) broken_.insert('T');
      return;
    }
    // A crash, an eviction, a shedding, or a writer that hangs up.
    for (size_t i = 0; i < count_; ++i) {
      State next = state;
      next.holders[i] = State::kGone;
      if (state.holders[i] != State::kNeverWritten) Visit(next);
    }
    bool all_delivered = true;
    const std::string& orders = design_.rounds[state.round];
    for (size_t i = 0; i < orders.size(); ++i) {
      if (orders[i] == kNothing || (state.delivered >> i & 1)) continue;
      all_delivered = false;
      State next = state;
      next.delivered |= 1U << i;
      orders[i] == kMirror ? next.mirrored = true : next.refused |= !Obey(orders[i], next.holders[i]);
      Visit(next);
    }
    if (!all_delivered || state.refused) return;
    ++state.round;
    state.delivered = 0;
    Visit(state);
  }

  const Design& design_;
  const size_t count_;
  std::set<State> seen_;
  std::set<char> broken_;
  bool can_succeed_ = false;
};

int Messages(const Design& design) {
  const auto orders = [](const std::string& round) { return int(round.size() - std::ranges::count(round, kNothing)); };
  int messages = orders(design.unanswered);
  for (const std::string& round : design.rounds) messages += 2 * orders(round);
  return messages;
}

// The fewest messages with which any design of so many rounds keeps all three promises for two holders, or 0.
int Cheapest(size_t rounds, Design design = {}) {
  if (design.rounds.size() == rounds) {
    const Search search(design);
    return search.can_succeed() && search.broken().empty() ? Messages(design) : 0;
  }
  int best = 0;
  for (const char first : {'-', 'p', 'c', 'f'}) {
    for (const char second : {'-', 'p', 'c', 'f'}) {
      for (const char standby : {'-', 'm'}) {
        design.rounds.push_back({first, second, standby});
        const int messages = best > 0 && Messages(design) >= best ? 0 : Cheapest(rounds, design);
        if (messages > 0 && (best == 0 || messages < best)) best = messages;
        design.rounds.pop_back();
      }
    }
  }
  return best;
}

int main() {
  int surprises = 0;
  for (const Design& design : kDesigns) {
    const Search search(design);
    const bool as_expected = search.can_succeed() && search.broken() == design.breaks;
    surprises += !as_expected;
    printf("%-40s %zu rounds, %2d messages, %4zu states, breaks: %-3s%s\n", design.name, design.rounds.size(),
           Messages(design), search.states(), search.broken().c_str(), as_expected ? "" : " UNEXPECTED");
  }
  const std::array expected = {0, 0, 14, 10};
  for (size_t rounds = 1; rounds <= expected.size(); ++rounds) {
    const int messages = Cheapest(rounds);
    surprises += messages != expected[rounds - 1];
    printf("the cheapest sound design of %zu rounds has %d messages (0: there is none)\n", rounds, messages);
  }
  return surprises == 0 ? 0 : 1;
}
