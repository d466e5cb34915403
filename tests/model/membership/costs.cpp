// Counts what an idle pool does, and what each event adds to that.
#include "world.hpp"

namespace {

constexpr int kWindow = 30;  // Ticks. Every view of an event is retired by then.

Costs Measure(World& world, const std::function<void()>& event) {
  world.costs = {};
  event();
  world.Ticks(kWindow);
  return world.costs;
}

void Print(const World& world, const char* event, const Costs& costs, double messages) {
  printf("%-9s %5d %7d %6d  %-22s %8.0f %11ld %11ld %11ld %10ld\n",
         world.form == kOneView ? "one" : "by-server", world.seats, world.slots, world.shards, event,
         messages, costs.shard_items, costs.view_writes, costs.head_writes, costs.map_writes);
}

void Count(Form form, int seats, int slots, int shards) {
  World world(form, seats, slots, shards, 1);
  world.Ticks(kWindow);
  const auto idle = [&] { return Measure(world, [] {}); };
  const auto report = [&](const char* name, const std::function<void()>& event) {
    const Costs during = Measure(world, event);
    Print(world, name, during, during.messages - idle().messages);
  };
  const Costs rest = idle();
  Print(world, "idle, each second", rest, double(rest.messages) / kWindow);
  report("a node dies", [&] { world.KillNode(0, kNever); });
  report("it returns", [&] { world.nodes[0].down_until = 0; });
  report("a quarter die", [&] {
    for (int seat = 0; seat < seats / 4; ++seat) world.KillNode(seat, kNever);
  });
  for (Node& node : world.nodes) node.down_until = 0;
  idle();
  report("a server dies", [&] { world.KillServer(slots - 1, kNever); });
  const Costs before = idle();
  std::ranges::fill(world.ledger_cut_until, kNever);
  world.Ticks(kLease);
  const Costs outage = idle();
  Print(world, "no ledger, each second", outage, double(outage.messages - before.messages) / kWindow);
}

}  // namespace

void PrintCosts() {
  puts(
      "form      nodes servers shards  event                  messages shard items view writes head writes "
      "map writes");
  for (const Form form : {kOneView, kViewByServer})
    for (const auto& [seats, slots, shards] : {std::array{16, 4, 16}, {32, 4, 16}, {16, 8, 16}, {16, 4, 64}})
      Count(form, seats, slots, shards);
}
