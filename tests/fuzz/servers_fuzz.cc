// Any well-framed messages, sent to the real node and meta server of a simulated pool, must crash neither.
#include "fuzzing.h"
#include "simulation.h"
#include "wire/dial.h"
#include "wire/fields.h"

namespace rangewell::fuzz {
namespace {

// A new pool for each input would be a hundred times slower. So a crash may need the inputs before it too:
// run again with the same -seed.
constexpr int kInputsPerPool = 2000;

struct Target {
  Target() : pool(1, {.nodes = 2, .metas = 1, .clients = 1, .shards = 1, .node_memory = 256 << 10}) {
    pool.AwaitServing();
    RW_CHECK(pool.Await(pool.Put(0, "k", 10'000)).yes);
    version = pool.truth().TenuresOf("k").back().version;
  }

  sim::Simulation pool;
  Version version;
  int inputs = 0;
};

// Fills in the names that the fuzzer cannot guess, where it has left them out.
void Complete(Target& target, wire::Message& message) {
  auto key = [](auto& body) {
    if (body.key().size() <= 1) body.set_key("sim/k" + body.key());
  };
  auto version = [&](auto& body) {
    if (body.has_version() && body.version().high() == 0 && body.version().low() == 0) {
      wire::SetVersion(body.mutable_version(), target.version);
    }
  };
  auto both = [&](auto& body) { key(body), version(body); };
  if (message.has_read()) version(*message.mutable_read());
  if (message.has_recheck()) version(*message.mutable_recheck());
  if (message.has_write()) both(*message.mutable_write());
  if (message.has_small_writes()) {
    for (wire::SmallWrites::Item& item : *message.mutable_small_writes()->mutable_items()) {
      both(item);
      const ConstBuffer data = std::as_bytes(std::span(item.data()));
      if (item.manifest().empty())
        item.set_manifest(ManifestBuilder({&data, 1}, data.size(), "").Finish()->bytes());
    }
  }
  if (message.has_remove()) both(*message.mutable_remove());
  if (message.has_place()) key(*message.mutable_place());
  if (message.has_lookup()) std::ranges::for_each(*message.mutable_lookup()->mutable_keys(), key);
  if (message.has_inventory()) std::ranges::for_each(*message.mutable_inventory()->mutable_items(), both);
  if (message.has_losses()) std::ranges::for_each(*message.mutable_losses()->mutable_losses(), both);
  if (message.has_node_heartbeat())
    message.mutable_node_heartbeat()->set_dialed(target.pool.metas()[0].address);
  if (message.has_commit()) {
    both(*message.mutable_commit());
    for (std::string& holder : *message.mutable_commit()->mutable_holders()) {
      if (holder.empty()) holder = target.pool.nodes()[0].address;
    }
  }
}

}  // namespace

void Fuzz(Input input) {
  static const google::protobuf::LogSilencer silencer;
  static std::optional<Target> target;
  if (!target || ++target->inputs == kInputsPerPool) target.emplace();
  sim::Simulation& pool = target->pool;

  const sim::Program& server = input.UpTo(1) ? pool.nodes()[0] : pool.metas()[0];
  const auto stream = wire::Dial(*pool.clients()[0].loops[0], nullptr, server.address);
  pool.scheduler().RunFor(500us);
  wire::FrameWriter writer;
  while (!input.empty()) {
    std::string bytes(input.Take(input.UpTo(255)));
    if (wire::Message message; message.ParseFromString(bytes)) {
      Complete(*target, message);
      writer.Add(message);
      writer.Flush(*stream);
    } else {
      const iovec raw{bytes.data(), bytes.size()};
      stream->Write({&raw, 1});
    }
  }
  pool.scheduler().RunFor(2ms);
}

}  // namespace rangewell::fuzz
