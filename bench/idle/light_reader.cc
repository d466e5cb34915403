#include "idle/light_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/clock.h"
#include "common/must.h"

namespace rangewell::bench {
namespace {

constexpr uint64_t kBytes = 10'000;
constexpr double kInterval = 0.05;
constexpr std::chrono::seconds kDeadline{5};
constexpr uint64_t kMaxPutsPerNode = 100;

}  // namespace

LightReader::LightReader(std::unique_ptr<Client> client) : client_(std::move(client)) {
  StoreOnEachNode();
  const double now = Now();
  for (auto& [node, source] : sources_) {
    nodes_.push_back(node);
    const double first_due = now + kInterval * threads_.size() / sources_.size();
    threads_.emplace_back(
        [this, from = &source, first_due](const std::stop_token& stop) { Read(stop, *from, first_due); });
  }
}

LightReader::~LightReader() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  for (const auto& [node, source] : sources_) std::ignore = client_->Remove(KeyOf(source.object));
}

std::string LightReader::KeyOf(uint64_t object) const { return fmt::format("light-{}-{}", nonce_, object); }

// The pool chooses where an object goes, so this puts new ones until each node has had its turn.
void LightReader::StoreOnEachNode() {
  const size_t nodes = std::ranges::count_if(
      Must(client_->Describe()).nodes, [](const NodeStatus& node) { return node.up && !node.draining; });
  std::vector<std::byte> bytes(kBytes);
  for (uint64_t object = 0; sources_.size() < nodes; ++object) {
    if (object == kMaxPutsPerNode * nodes) {
      throw std::runtime_error(fmt::format(
          "the light reader's objects reached only {} of {} nodes; run it on a host that has no node",
          sources_.size(), nodes));
    }
    Contents(nonce_, object).Fill(0, bytes);
    Must(client_->Put(KeyOf(object), {bytes}, {.replicas = 1}));
    const auto [source, is_new] = sources_.try_emplace(Must(client_->Stat(KeyOf(object))).holders.at(0));
    if (is_new) source->second.object = object;
    if (!is_new) Must(client_->Remove(KeyOf(object)));
  }
}

void LightReader::Read(const std::stop_token& stop, Target& source, double first_due) {
  std::vector<std::byte> answer(kBytes);
  for (double due = first_due; !stop.stop_requested(); due += kInterval) {
    SleepUntil(due);
    if (!source.wanted) continue;
    std::ranges::fill(answer, std::byte{0});
    const double began = Now();
    const Status status =
        client_->Read(KeyOf(source.object), {{.length = kBytes}}, answer, {.timeout = kDeadline});
    const double ended = Now();
    Sample read{.at = due, .wait = ended - due, .deadline = kDeadline.count(), .bytes = kBytes};
    read.late = ended - began > read.deadline + kLateAfter;
    if (!status.ok()) read.verdict = Verdict::kFailure;
    if (status.ok() && !Contents(nonce_, source.object).Matches(0, answer)) read.verdict = Verdict::kWrong;
    const std::lock_guard lock(mutex_);
    source.reads.push_back(read);
  }
}

void LightReader::ReadFrom(const std::vector<std::string>& nodes) {
  for (auto& [node, source] : sources_) source.wanted = std::ranges::count(nodes, node) > 0;
}

void LightReader::ReadFromAll() {
  ReadFrom(nodes_);
  SleepFor(4 * kInterval);
}

std::vector<Sample> LightReader::Reads(const std::vector<std::string>& nodes, double from, double to) const {
  const std::lock_guard lock(mutex_);
  std::vector<Sample> reads;
  for (const auto& [node, source] : sources_) {
    if (std::ranges::count(nodes, node) == 0) continue;
    std::ranges::copy_if(source.reads, back_inserter(reads),
                         [&](const Sample& read) { return from <= read.at && read.at < to; });
  }
  return reads;
}

}  // namespace rangewell::bench
