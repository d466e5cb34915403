#include "closed/disk.h"

#include <fmt/format.h>

#include <fstream>
#include <future>

#include "closed/driver.h"
#include "closed/systems/rangewell.h"
#include "common/clock.h"
#include "common/must.h"

namespace rangewell::bench {
namespace {

constexpr double kRunSeconds = 10;
constexpr uint64_t kDataBytes = uint64_t{16} << 30;
constexpr int kClients = 4;
// The node's memory holds this many objects and a half, which is too few for it to bring any back from disk.
constexpr uint32_t kInMemory = 6;
constexpr double kLongestSave = 60;
constexpr double kMemoryReadsPerSecond = 500;
constexpr uint64_t kBlockBytes = 4096;

// One node, whose disk ends up with all the objects and whose memory with none.
class OnDisk final : public Rangewell {
 public:
  explicit OnDisk(const Deployment& deployment)
      : Rangewell(deployment, (2 * kInMemory + 1) * deployment.shape.object_bytes() / 2) {}

  // Puts never wait for a disk, and would evict what it has yet to save.
  void Load(uint32_t object, ConstBuffer contents) override {
    const std::lock_guard lock(mutex_);
    if (++loaded_ > kInMemory) AwaitSaved(loaded_ - kInMemory);
    Rangewell::Load(object, contents);
  }

  void PushOutOfMemory() {
    const std::vector<std::byte> filler(deployment_.shape.object_bytes());
    for (uint32_t i = 0; i < kInMemory; ++i) Load(deployment_.shape.objects + i, filler);
  }

  void Read(int reader, uint32_t object, Buffer into, Done done) override {
    Rangewell::Read(reader % kClients, object, into, std::move(done));
  }

  Client& other_client() { return client(kClients); }

 private:
  void AwaitSaved(uint64_t objects) {
    for (const double limit = Now() + kLongestSave; Now() < limit; SleepFor(0.02)) {
      const Result<PoolStatus> status = client(0).Describe();
      if (status.ok() && !status->nodes.empty() &&
          status->nodes[0].disk_used >= objects * deployment_.shape.object_bytes())
        return;
    }
    throw std::runtime_error("the node has not saved its objects: check the disk that $TMPDIR is on");
  }

  std::mutex mutex_;  // Guards the next.
  uint32_t loaded_ = 0;
};

// Small objects in the same node's memory.
class InMemory final : public System {
 public:
  InMemory(Client& client, const Shape& shape) : client_(client), shape_(shape) {}

  void Load(uint32_t object, ConstBuffer contents) override { Must(client_.Put(Key(object), {contents})); }
  void Read(int /*reader*/, uint32_t object, Buffer into, Done done) override {
    client_.ReadAsync({{Key(object), {shape_.prefixes()}, {into}}}, {},
                      [done = std::move(done)](const Status& status) { done(status.code()); });
  }
  std::vector<pid_t> processes() const override { return {}; }

 private:
  static std::string Key(uint32_t object) { return fmt::format("in memory/{}", object); }

  Client& client_;
  const Shape shape_;
};

// Bytes a second, of ranges as long and as far apart as ours. Its own begin on a block.
double Fio(const std::string& program, const std::filesystem::path& folder, const Shape& shape,
           double seconds) {
  const auto in_blocks = [](uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; };
  const std::filesystem::path output = folder / "fio.json", log = folder / "fio.log";
  auto fio = Must(launch::Process::Start({program,
                                          "--name=ranges",
                                          "--filename=" + (folder / "rangewell.disk").string(),
                                          "--readonly",
                                          "--rw=randread",
                                          "--direct=1",
                                          "--ioengine=libaio",
                                          "--thread",
                                          "--numjobs=4",
                                          "--iodepth=64",
                                          "--group_reporting",
                                          "--norandommap",
                                          "--randrepeat=0",
                                          fmt::format("--size={}", shape.data_bytes()),
                                          fmt::format("--bs={}", in_blocks(shape.prefix_bytes)),
                                          fmt::format("--blockalign={}", in_blocks(shape.layer_bytes)),
                                          "--time_based",
                                          fmt::format("--runtime={:.0f}ms", 1000 * seconds),
                                          "--output-format=json",
                                          "--output=" + output.string()},
                                         {.log = log}));
  while (fio.Running()) SleepFor(0.01);
  std::ifstream text(output);
  for (std::string note; text && text.peek() != '{';) std::getline(text, note);
  const Report result = Report::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!result.contains("jobs") || result["jobs"].at(0).at("error") != 0)
    throw std::runtime_error("fio failed: " + launch::LogTail(log));
  return result["jobs"][0].at("read").at("iops").get<double>() * static_cast<double>(shape.prefix_bytes);
}

Deployment DeployOnDisk(const Machine& machine, const Options& options, const ClosedOptions& closed,
                        const DiskOptions& disk) {
  if (disk.range_bytes > disk.layer_bytes) throw std::invalid_argument("--range must not exceed --layer");
  if (!options.against.empty())
    throw std::invalid_argument("disk takes no --against: it always runs beside fio");
  Deployment deployment = Deploy(
      disk.layer_bytes, closed.readers.empty() ? static_cast<int>(options.Scaled(16)) : closed.readers.back(),
      machine, options, closed);
  Shape& shape = deployment.shape;
  if (disk.range_bytes > 0) shape.prefix_bytes = disk.range_bytes;
  shape.objects = static_cast<uint32_t>(options.Scaled(kDataBytes / shape.object_bytes(), 2));
  deployment.nodes = deployment.replicas = 1;
  deployment.clients = kClients + 1;
  deployment.disk_bytes = (shape.objects + kInMemory) * shape.object_bytes() * 33 / 32;
  return deployment;
}

}  // namespace

Report Disk(const Options& options, const ClosedOptions& closed, const DiskOptions& disk) {
  const auto fio = launch::FindProgram("fio");
  if (!fio) throw std::runtime_error("this scenario needs fio: apt-get install fio");
  const Machine machine = ClaimMachine();
  const Deployment deployment = DeployOnDisk(machine, options, closed, disk);
  const Shape& shape = deployment.shape;
  const Shape small{.objects = 16,
                    .layers = shape.layers,
                    .layer_bytes = shape.layer_bytes / 64,
                    .prefix_bytes = shape.layer_bytes / 64 * 3 / 10};
  const SharedMemory memory((size_t{2} * deployment.readers + machine.checker_cores.size()) *
                            AnswerChecker::SlotBytes(shape.prefixes()));
  const SharedMemory small_memory(64 * AnswerChecker::SlotBytes(small.prefixes()));
  const double seconds = options.seconds.value_or(kRunSeconds), deadline = deployment.deadline.count();

  Progress(fmt::format("writing {} objects to the disk", shape.objects));
  OnDisk system(deployment);
  InMemory in_memory(system.other_client(), small);
  Driver driver(system, shape, machine, memory.bytes(), options.seed);
  Driver memory_driver(in_memory, small, machine, small_memory.bytes(), options.seed);
  driver.Load();
  system.PushOutOfMemory();
  memory_driver.Load();

  const auto from_disk = [&] { return driver.ClosedLoop(deployment.readers, seconds, deadline); };
  const auto from_memory = [&] {
    return memory_driver.OpenLoop(1, kMemoryReadsPerSecond, seconds, deadline);
  };
  const auto mb_per_s = [&](const Run& run) {
    return Ratio(static_cast<double>(std::ranges::count(run.samples, Verdict::kHit, &Sample::verdict) *
                                     shape.read_bytes()),
                 1e6 * run.costs.seconds);
  };
  Run reads, alone, beside;
  Report runs = Report::array();
  double fio_mb_per_s = 0;
  uint64_t bytes_read = 0;
  for (int round = 0; round < closed.rounds; ++round) {
    memory_driver.WarmUp(1, seconds / 10, deadline);
    driver.WarmUp(deployment.readers, seconds / 10, deadline);
    alone.Append(from_memory());
    bytes_read -= system.pool().DiskTraffic().read;
    auto meanwhile = std::async(std::launch::async, from_memory);
    Run run = from_disk();
    const Run other = meanwhile.get();
    run.costs.wire_bytes -= std::min(run.costs.wire_bytes, other.samples.size() * small.read_bytes());
    beside.Append(other);
    bytes_read += system.pool().DiskTraffic().read;
    reads.Append(run);
    const double by_fio = Ratio(Fio(*fio, system.pool().DiskFolder(0), shape, seconds), 1e6);
    fio_mb_per_s += by_fio / closed.rounds;
    runs.push_back({{"mb_per_s", mb_per_s(run)}, {"fio_mb_per_s", by_fio}});
    Progress(runs.back().dump());
  }

  Report report = Summarize(reads.samples, reads.costs);
  const Report of_alone = Summarize(alone.samples, alone.costs),
               of_beside = Summarize(beside.samples, beside.costs);
  for (const char* field : {"failures", "wrong", "late"})
    report[field] =
        report[field].get<uint64_t>() + of_alone[field].get<uint64_t>() + of_beside[field].get<uint64_t>();
  report.update({{"readers", deployment.readers},
                 {"layer_bytes", shape.layer_bytes},
                 {"range_bytes", shape.prefix_bytes},
                 {"mb_per_s", mb_per_s(reads)},
                 {"fio_mb_per_s", Ratio(fio_mb_per_s)},
                 {"disk_over_fio", Ratio(mb_per_s(reads), fio_mb_per_s)},
                 {"read_amplification",
                  Ratio(static_cast<double>(bytes_read), 1e6 * mb_per_s(reads) * reads.costs.seconds)},
                 {"memory_p99_ms", of_beside["p99_ms"]},
                 {"memory_p99_ratio", Ratio(of_beside["p99_ms"], of_alone["p99_ms"])},
                 {"runs", runs}});
  return report;
}

}  // namespace rangewell::bench
