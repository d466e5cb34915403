// A randomized model of two ways to keep membership apart from the shards: one view for the pool, or one for
// each meta server. It has 3-6 nodes, 2-4 servers and 2-4 shards, and shares no code with the product.
// journal/membership.md has the design and the results. FORM is `one` or `by-server`.
//
//   membership FORM check FIRST COUNT [RULE...]   runs those seeds, with every rule or without some
//   membership FORM rules FIRST COUNT [RULE...]   leaves out each rule in turn, and looks for a
//   counterexample membership FORM trace SEED [RULE...]          prints one run membership costs counts
//   messages and the ledger's writes
#include <cstdlib>

#include "world.hpp"

namespace {

#define X(rule) #rule,
const std::vector<std::string> kRuleNames = {RULES(X)};
#undef X

constexpr long kFirstSeedWithRests = 10000000;

const char* RunSeed(Form form, long seed) {
  const bool resting = form == kOneView && seed >= kFirstSeedWithRests;
  World world(form, 3 + seed % 4, (resting ? 3 : 2) + seed / 4 % 3, 2 + seed / 12 % 3, seed);
  world.resting = resting;
  seed % 5 ? world.RunFaults() : world.RunStory(seed % 100 == 95);
  world.RunDrills();
  return world.violation;
}

int Check(Form form, long first, long count) {
  std::map<std::string, long> found;
  for (long seed = first; seed < first + count; ++seed)
    if (const char* what = RunSeed(form, seed); what && ++found[what] <= 3)
      printf("seed %ld: %s\n", seed, what);
  for (const auto& [what, times] : found) printf("%ld times: %s\n", times, what.c_str());
  printf("runs %ld, ", count);
  for (const auto& [what, times] : tallies) printf("%s %ld, ", what.c_str(), times);
  printf("kinds of violation %zu\n", found.size());
  return !found.empty();
}

int TryRules(Form form, long first, long count) {
  const auto chosen = left_out.any() ? left_out : ~left_out;
  bool all = true;
  for (int rule = 0; rule < kRules; ++rule) {
    if (!chosen[rule]) continue;
    left_out.reset().set(rule);
    const char* what = nullptr;
    long seed = first - 1;
    while (!what && seed + 1 < first + count) what = RunSeed(form, ++seed);
    printf("without %-20s seed %-7ld %s\n", kRuleNames[rule].c_str(), seed,
           what ? what : "NO COUNTEREXAMPLE");
    all &= what != nullptr;
  }
  return !all;
}

int Usage() { return fputs("see the top of tests/model/membership/main.cpp\n", stderr), 2; }

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 1 && words[0] == "costs") return PrintCosts(), 0;
  if (words.size() < 3 || (words[0] != "one" && words[0] != "by-server")) return Usage();
  const Form form = words[0] == "one" ? kOneView : kViewByServer;
  tracing = words[1] == "trace";
  const size_t first_rule = tracing ? 3 : 4;
  if (words.size() < first_rule) return Usage();
  for (size_t i = first_rule; i < words.size(); ++i) {
    const auto rule = std::ranges::find(kRuleNames, words[i]);
    if (rule == kRuleNames.end()) return fprintf(stderr, "no rule is called %s\n", words[i].c_str()), 2;
    left_out.set(rule - kRuleNames.begin());
  }
  const long first = atol(argv[3]);
  if (tracing) return RunSeed(form, first) != nullptr;
  if (words[1] == "check") return Check(form, first, atol(argv[4]));
  return words[1] == "rules" ? TryRules(form, first, atol(argv[4])) : Usage();
}
