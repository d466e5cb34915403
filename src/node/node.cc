#include "node/node.h"

#include <spdlog/spdlog.h>

#include "node/control/owner_links.h"
#include "node/store/disk.h"
#include "node/worker.h"

namespace rangewell::node {
namespace {

// Tenants' connections get an allowance of memory, since the limit on open files may be far above it.
size_t MostTenantConnections(uint64_t memory) {
  constexpr size_t kBytesEach = 24 * kKiB;  // What an idle one takes with TLS.
  return std::max(128 * kMiB, memory / 64) / kBytesEach;
}

void NoteKept(const Restored& restored, Traffic& traffic) {
  const uint64_t abandoned = restored.damaged + restored.evicted;
  traffic.kept_replicas = restored.replicas_left - abandoned;
  traffic.kept_bytes = restored.bytes;
  traffic.abandoned_replicas = abandoned;
  spdlog::info("kept {} of {} replicas through the restart, with {} bytes",
               restored.replicas_left - abandoned, restored.replicas_left, restored.bytes);
  if (restored.damaged > 0) spdlog::warn("{} of the replicas that were kept are damaged", restored.damaged);
  if (restored.evicted > 0) {
    spdlog::warn(
        "{} of the replicas that were kept do not fit this node's --memory and --share-memory, or a disk, "
        "and are evicted",
        restored.evicted);
  }
}

}  // namespace

Node::Node(io::Loop& first_loop, std::shared_ptr<Arena> arena, const Config& config)
    : first_loop_(first_loop),
      arena_(arena),
      observer_(config.observer),
      sharing_(arena, first_loop.Random()),
      store_(
          std::move(arena),
          {.on_loss = [this, &first_loop] { first_loop.Post([this] { owner_links_->ReportLosses(); }); },
           .on_wanted =
               [this, &first_loop](const Version& version) {
                 first_loop.Post([this, version] { owner_links_->relay_puller().Pull(version); });
               },
           .on_preempted =
               [this] {
                 for (const auto& worker : workers_)
                   worker->loop().Post([&worker] { worker->ClosePreempted(); });
               },
           .observer = config.observer,
           .on_sealed = config.on_sealed,
           .on_turnover = [this, &first_loop] { first_loop.Post([this] { owner_links_->ReportUses(); }); },
           .now = [&first_loop] { return first_loop.Now(); },
           .on_offer =
               [this, &first_loop](const std::string& keeper) {
                 first_loop.Post([this, keeper] { owner_links_->shedder().Ask(keeper); });
               },
           .on_earlier_expiry = [this,
                                 &first_loop] { first_loop.Post([this] { owner_links_->SweepExpired(); }); },
           .on_quota_step =
               [this, &first_loop](uint64_t mark) {
                 first_loop.Post([this, mark] { owner_links_->trimmer().Report(mark); });
               },
           .on_stale_lease = [this, &first_loop] { first_loop.Post([this] { owner_links_->RenewLease(); }); },
           .on_frequent_read = [this,
                                &first_loop] { first_loop.Post([this] { owner_links_->ReportUsesSoon(); }); },
           .may_grow_to = config.may_grow_to,
           .on_resized = [this,
                          &first_loop] { first_loop.Post([this] { owner_links_->SendHeartbeats(); }); }},
          config.eviction_policy),
      egress_(first_loop) {}

Node::~Node() = default;

bool Node::IsVacating(const Version& version) const { return owner_links_->repairer().IsVacating(version); }

void Node::SayGoodbye() {
  const bool has_held = store_.disk_counters() != nullptr && store_.disk_counters()->held_drives > 0;
  owner_links_->Stop(store_.stats().disk_replicas > 0 || has_held ? OwnerLinks::Farewell::kLeavingDisks
                                                                  : OwnerLinks::Farewell::kForGood);
}

void Node::CloseDisks(std::function<void(bool)> done) { owner_links_->CloseDisks(std::move(done)); }

// An empty node has its marks to keep, which a roll call needs if the ledger is lost.
bool Node::SayRestarting() {
  const bool keeps = store_.stats().replicas > 0 || (owner_links_->has_pool() && !store_.draining());
  keeps ? owner_links_->Stop(OwnerLinks::Farewell::kRestarting) : SayGoodbye();
  return keeps;
}

Result<KeptMemory> Node::Save() {
  if (store_.disk() != nullptr) store_.disk()->tier().Stop();
  workers_.clear();  // Their connections may have taken the last descriptors.
  return SaveMemory(store_, *arena_, address_, owner_links_->SaveWithQuotas());
}

void Node::Join(KeptMemory memory, const std::function<void()>& pause) {
  bool recovering = false;
  const auto recover = [&] {
    if (!std::exchange(recovering, true)) owner_links_->RecoverDisks();
  };
  std::optional<Restored> restored;
  if (!memory.empty()) {
    Result<Restored> result =
        RestoreMemory(std::move(memory), store_, arena_, address_, observer_, {recover, pause});
    if (result.ok()) {
      restored = std::move(*result);
      NoteKept(*restored, traffic_);
    } else {
      spdlog::warn("starting empty, and freeing the memory that was kept: {}", result.status().message());
    }
  }
  store_.SetAdopting(false);
  recover();
  first_loop_.Post([this, restored = std::move(restored)] {
    if (restored) owner_links_->Resume(restored->control, restored->damaged > 0);
    owner_links_->Start();
  });
}

Result<std::unique_ptr<Node>> Node::Start(std::vector<io::Loop*> loops, Config config) {
  Result<std::unique_ptr<Node>> node = Open(std::move(loops), std::move(config));
  if (!node.ok()) return node;
  (*node)->store_.SetAdopting(false);
  (*node)->owner_links_->RecoverDisks();
  (*node)->owner_links_->Start();
  return node;
}

Result<std::unique_ptr<Node>> Node::Open(std::vector<io::Loop*> loops, Config config) {
  if (config.pool_id == 0) return Status(Code::kInvalid, "a node needs its pool's id");
  const bool shares =
      !config.sockets_only && (config.share_memory || !access::KeysOf(config.credentials)->secrets);
  auto arena = Arena::Reserve(config.memory, shares ? config.credentials : nullptr);
  if (!arena.ok()) return arena.status();
  // A tenant on this kernel could keep lent pages for ever. Only --share-memory says that those are trusted.
  if (!shares && access::KeysOf(config.credentials)->secrets) (*arena)->ForbidLoansToKernel();
  io::Loop& first_loop = *loops.front();
  std::unique_ptr<Node> node(new Node(first_loop, std::move(*arena), config));
  node->store_.leases().SetEnd(kLongAgo);
  if (!config.disks.drives.empty()) node->store_.AddDrives(config.disks, first_loop.Random());
  node->store_.SetAdopting(true);
  auto listener = first_loop.Listen(config.listen, loops,
                                    [self = node.get()](size_t worker, std::unique_ptr<io::Stream> stream) {
                                      self->workers_[worker]->Serve(std::move(stream));
                                    });
  if (!listener.ok()) return listener.status();
  node->listener_ = std::move(*listener);

  config.listen = node->listener_->address();
  if (config.advertise.empty()) config.advertise = config.listen;
  if (config.domain.empty()) config.domain = HostOf(config.advertise);
  node->address_ = config.advertise;
  if (shares) {
    auto local = first_loop.ListenLocally(
        config.advertise, loops, [self = node.get()](size_t worker, std::unique_ptr<io::Stream> stream) {
          self->workers_[worker]->ServeLocally(std::move(stream));
        });
    if (local.ok()) {
      node->local_listener_ = std::move(*local);
    } else {
      spdlog::error(
          "{}. Clients on this host cannot share its memory; `ss -xlp` shows who else has that name.",
          local.status().message());
    }
  }
  const wire::ServerIdentity identity{config.advertise, first_loop.Now()};
  const size_t connections =
      std::min(config.max_connections, loops.size() * wire::ConnectionBudgets::kMaxConnections);
  wire::ConnectionBudgets budgets(connections, /*buffer_bytes=*/config.memory / 128, loops.size());
  budgets.connections = Budget(std::min(connections, MostTenantConnections(config.memory)));
  for (io::Loop* loop : loops) {
    node->workers_.push_back(std::make_unique<Worker>(*loop, config.credentials, identity, budgets,
                                                      node->store_, node->sharing_, node->traffic_,
                                                      node->egress_));
  }
  node->owner_links_ =
      std::make_unique<OwnerLinks>(first_loop, std::move(config), node->store_, node->traffic_);
  return node;
}

}  // namespace rangewell::node
