#include "transport/shm/local_nodes.h"

#include <set>

#include "transport/shm/mapping_stream.h"
#include "wire/channel.h"
#include "wire/dial.h"

namespace rangewell::transport {
namespace {

// What the node writes in this time is about how far slabs that it has given up can take it past its memory.
constexpr Duration kListEvery = 250ms;
constexpr Duration kRetryMappingAfter = 30s;

}  // namespace

// Memory stays allocated for as long as anybody maps it. So a client asks the node now and then which slabs
// it still has, and unmaps the rest. If the connection closes, the node is gone or has revoked the token.
class LocalNodes::Watch {
 public:
  Watch(io::Loop& loop, std::unique_ptr<io::Stream> stream, std::shared_ptr<MappedSlabs> slabs,
        wire::Channel::OnClosed on_closed)
      : loop_(loop),
        slabs_(std::move(slabs)),
        channel_(
            loop, std::move(stream), [this](wire::Message& answer) { Listed(answer.slabs()); },
            std::move(on_closed)),
        timer_(loop.NewTimer()) {
    Ask();
  }

 private:
  void Ask() {
    mapped_when_asked_ = slabs_->Ids();  // One that is mapped later may be newer than the answer.
    wire::Message question;
    question.mutable_list_slabs();
    channel_.Send(question);
  }

  void Listed(const wire::Slabs& answer) {
    const std::set<uint64_t> listed(answer.ids().begin(), answer.ids().end());
    for (const uint64_t id : mapped_when_asked_) {
      if (!listed.contains(id)) slabs_->Retire(id);
    }
    timer_->Set(loop_.Now() + kListEvery, [this] { Ask(); });
  }

  io::Loop& loop_;
  const std::shared_ptr<MappedSlabs> slabs_;
  wire::Channel channel_;
  std::unique_ptr<io::Timer> timer_;
  std::vector<uint64_t> mapped_when_asked_;
};

LocalNodes::LocalNodes(io::Loop& loop, access::CredentialsPtr credentials)
    : loop_(loop), credentials_(std::move(credentials)) {}

LocalNodes::~LocalNodes() = default;

std::unique_ptr<MappingStream> LocalNodes::Dial(io::Loop& loop, const std::string& node) {
  if (loop.Now() < failed_at_.load() + kRetryMappingAfter) return nullptr;
  std::unique_ptr<io::Stream> stream = wire::DialLocally(loop, credentials_, node);
  if (!stream) return nullptr;
  return std::make_unique<MappingStream>(loop, std::move(stream), *this, SlabsOf(node));
}

void LocalNodes::RetireAll() {
  std::lock_guard lock(mutex_);
  for (const auto& [node, slabs] : slabs_) slabs->Close();
}

void LocalNodes::MappingFailed() { failed_at_ = loop_.Now(); }

bool LocalNodes::MayShareAgain(io::Loop& loop, Time dialed) const {
  const Time retry_at = failed_at_.load() + kRetryMappingAfter;
  return dialed < retry_at && loop.Now() >= retry_at;
}

std::shared_ptr<MappedSlabs> LocalNodes::SlabsOf(const std::string& node) {
  std::lock_guard lock(mutex_);
  std::shared_ptr<MappedSlabs>& slabs = slabs_[node];
  if (!slabs)
    slabs = std::make_shared<MappedSlabs>([this, node] { loop_.Post([this, node] { StartWatch(node); }); });
  return slabs;
}

void LocalNodes::StartWatch(const std::string& node) {
  std::unique_ptr<io::Stream> stream = Dial(loop_, node);
  if (!stream) return Forget(node);
  watches_[node] = std::make_unique<Watch>(loop_, std::move(stream), SlabsOf(node),
                                           [this, node](const std::string&) { Forget(node); });
}

void LocalNodes::Forget(const std::string& node) {
  std::unique_lock lock(mutex_);
  const auto forgotten = slabs_.extract(node);
  lock.unlock();
  forgotten.mapped()->Close();
  watches_.erase(node);
}

}  // namespace rangewell::transport
