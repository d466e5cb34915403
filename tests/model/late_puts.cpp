// An exhaustive model of one put with an `as_of`, beside one clear of its key, takeovers, and other clears that
// push that one out of the owner's memory. It shares no code with the product. `make test-model` runs it, and
// journal/erasing-late-saves.md has what it shows.
//
// The data is made at time 0, and the clear begins later. Any step may be held up for any time. Once the clear has
// returned, the object must never exist.
#include <algorithm>
#include <cstdio>
#include <set>

enum Rule { kNone, kNoteAtStamp, kRefuseBeforeTenure, kRefuseForgotten, kDateByPlace };
const char* const kNames[] = {"nothing", "noting a clear as it is stamped", "refusing what is older than the tenure",
                              "refusing what is older than a forgotten clear", "dating the data by the Place"};

constexpr int kNever = -1, kMostTakeovers = 2;

struct State {
  int now = 0;
  int takeovers = 0, began = kNever;       // Of the tenure.
  int noted = kNever, forgotten = kNever;  // The owner's memory of the clear.
  enum { kUnasked, kStamped, kRunning, kReturned } clear = kUnasked;
  int clear_stamp = kNever;
  enum { kMade, kPlaced, kSent, kOver } put = kMade;
  int placed_under = 0, sent_at = 0;
  int object = kNever;  // Its stamp.
  auto operator<=>(const State&) const = default;
};

class Search {
 public:
  explicit Search(Rule left_out) : left_out_(left_out) { Visit({}); }
  bool broken = false;
  std::set<State> seen;

 private:
  void Visit(const State& state) {
    if (!seen.insert(state).second) return;
    broken |= state.clear == State::kReturned && state.object != kNever;
    const auto step = [&](bool enabled, auto change) {
      if (!enabled) return;
      State next = state;
      ++next.now;
      change(next);
      Visit(next);
    };
    step(state.put == State::kMade, [](State& s) { s.put = State::kPlaced, s.placed_under = s.takeovers; });
    step(state.put == State::kPlaced, [](State& s) { s.put = State::kSent, s.sent_at = s.now; });
    step(state.put == State::kSent, [&](State& s) {
      // An age that travels with the commit leaves out the time on the way.
      const int as_of = left_out_ == kDateByPlace ? s.now - s.sent_at : 0;
      const bool earlier_tenure = s.placed_under != s.takeovers || as_of < s.began;
      const bool refused = s.noted >= as_of || (left_out_ != kRefuseBeforeTenure && earlier_tenure) ||
                           (left_out_ != kRefuseForgotten && s.forgotten >= as_of);
      s.put = State::kOver;
      if (!refused) s.object = s.now;
    });
    step(state.clear == State::kUnasked, [&](State& s) {
      s.clear = State::kStamped, s.clear_stamp = s.now;
      if (left_out_ != kNoteAtStamp) s.noted = s.now;
    });
    step(state.clear == State::kStamped, [&](State& s) {
      s.clear = State::kRunning;
      if (left_out_ == kNoteAtStamp) s.noted = s.clear_stamp;
    });
    step(state.clear == State::kRunning, [](State& s) {
      s.clear = State::kReturned;
      if (s.object < s.clear_stamp) s.object = kNever;
    });
    step(state.noted != kNever, [](State& s) { s.forgotten = s.noted, s.noted = kNever; });
    step(state.takeovers < kMostTakeovers, [](State& s) {
      ++s.takeovers, s.began = s.now, s.noted = s.forgotten = kNever;
      if (s.clear != State::kReturned) s.clear = State::kUnasked;  // Its caller begins again.
    });
  }

  Rule left_out_;
};

int main() {
  bool as_expected = true;
  for (const Rule left_out : {kNone, kNoteAtStamp, kRefuseBeforeTenure, kRefuseForgotten, kDateByPlace}) {
    const Search search(left_out);
    std::printf("leaving out %s: %s in %zu states\n", kNames[left_out], search.broken ? "broken" : "holds",
                search.seen.size());
    as_expected &= search.broken == (left_out != kNone);
  }
  return as_expected ? 0 : 1;
}
