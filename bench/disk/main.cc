// Measures one drive through the disk tier's own code, without a node or a network: writing the log, reading
// ranges from it, and listing it as a start would. beside_fio.sh compares that with fio.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <future>
#include <latch>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "storage/disk/disk_read.h"
#include "storage/disk/file_drive.h"
#include "storage/disk/scan.h"

namespace rangewell::storage {
namespace {

struct Options {
  std::string folder;
  uint64_t bytes = 16 * kGiB;
  uint64_t object_bytes = 64 * kMiB;
  uint64_t range_bytes = 512 * kKiB;
  uint64_t ranges = 4;
  uint64_t readers = 8;
  double seconds = 10;
  bool threads = false;
};

Time Now() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

// After the constructor, the drive's callbacks do all the work.
class Measurement final : private DiskLog::Owner {
 public:
  Measurement(const Options& options, const std::shared_ptr<Drive>& drive)
      : options_(options), log_(drive, /*log_id=*/1, /*writes_per_day=*/1e9, *this, counters_) {
    const std::shared_ptr<Arena> arena = std::move(*Arena::Reserve(2 * options.object_bytes));
    PageRuns runs;
    RW_CHECK(arena->Allocate("", arena->PagesFor(options.object_bytes), runs));
    object_ = std::make_shared<StoredObject>(arena, runs, options.object_bytes);
    object_->ForEachBuffer(0, options.object_bytes, [&](Buffer bytes) {
      std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random_()); });
    });
    std::vector<uint32_t> checksums;
    for (size_t part = 0; part < object_->parts().count(); ++part) checksums.push_back(object_->Mark(part));
    object_->set_manifest(Manifest::Make(options.object_bytes, checksums, ""));
  }
  ~Measurement() override { log_.Stop(); }

  void Write(nlohmann::json& report) {
    const Time began = Now();
    log_.Wake();
    written_.wait();
    const auto bytes = static_cast<double>(copies_.size() * options_.object_bytes);
    report["write_mb_per_s"] = bytes / 1e6 / Seconds(Now() - began);
    report["write_amplification"] = static_cast<double>(counters_.bytes_written) / bytes;

    Label label{1, "", {}};
    for (const auto& copy : copies_) label.live.Add(copy->id);
    log_.WriteLabel([&] { return label; });
    while (log_.label_tried() == 0) std::this_thread::sleep_for(1ms);
  }

  void Read(nlohmann::json& report) {
    const Time began = Now();
    until_ = began + FromSeconds(options_.seconds);
    std::vector<Reader> readers(options_.readers);
    for (Reader& reader : readers) log_.Post([this, &reader] { Continue(reader); });
    read_.wait();
    const auto bytes = static_cast<double>(waits_.size() * options_.ranges * options_.range_bytes);
    std::ranges::sort(waits_);
    report["read_mb_per_s"] = bytes / 1e6 / Seconds(Now() - began);
    report["read_amplification"] = static_cast<double>(counters_.bytes_read) / bytes;
    report["read_p99_ms"] = 1e3 * Seconds(waits_[waits_.size() * 99 / 100]);
  }

 private:
  struct Reader {
    std::optional<DiskRead> read;
    uint64_t bytes_left = 0;
    Time began;
  };

  uint64_t object_count() const { return log_.geometry().bytes() * 97 / 100 / options_.object_bytes; }

  Time Now() const override { return storage::Now(); }
  std::optional<DiskLog::Job> NextToSave(DiskLog& log) override {
    if (copies_.size() == object_count()) return std::nullopt;
    const Version version{0, copies_.size()};
    return DiskLog::Job{copies_.emplace_back(
                            std::make_shared<DiskCopy>(DiskCopy{log, version, "bench", object_->manifest()})),
                        Replica::Make("bench/" + version.ToString(), version)->ToHolding()};
  }
  Pin PinToSave(const DiskCopy&) override { return object_; }
  void Saved(const DiskLog::Job& job, bool succeeded) override {
    RW_CHECK(succeeded);
    if (job.copy->version.low + 1 == object_count()) written_.count_down();
  }
  void SegmentReused(DiskLog&, const Version&) override { RW_CHECK(false); }
  void Unreadable(const DiskCopy&) override { RW_CHECK(false); }

  // Each range lies at any offset within its own share of the object.
  void Begin(Reader& reader) {
    const uint64_t stride = options_.object_bytes / options_.ranges;
    std::vector<Extent> extents;
    for (uint64_t i = 0; i < options_.ranges; ++i)
      extents.push_back({i * stride + random_() % (stride - options_.range_bytes + 1), options_.range_bytes});
    reader.bytes_left = BytesIn(extents);
    reader.began = Now();
    reader.read.emplace(copies_[random_() % copies_.size()], std::move(extents));
  }

  void Continue(Reader& reader) {
    while (reader.bytes_left > 0 && reader.read->ready())
      reader.bytes_left -= reader.read->Next().bytes.size();
    if (reader.bytes_left == 0) {
      if (reader.read) waits_.push_back(Now() - reader.began);
      if (Now() >= until_) return read_.count_down();
      Begin(reader);
    }
    reader.read->Release();
    reader.read->WhenReady([this, &reader] { log_.Post([this, &reader] { Continue(reader); }); });
  }

  const Options options_;
  std::mt19937_64 random_{std::random_device()()};
  DiskCounters counters_;
  DiskLog log_;
  Pin object_;
  std::vector<std::shared_ptr<DiskCopy>> copies_;
  std::latch written_{1};
  std::latch read_{static_cast<ptrdiff_t>(options_.readers)};
  Time until_;
  std::vector<Duration> waits_;
};

int Run(const Options& options) {
  if (options.object_bytes > options.bytes / 8 ||
      options.range_bytes > options.object_bytes / options.ranges) {
    fmt::print(stderr, "the drive must hold 8 objects, and an object all the ranges of a read\n");
    return 2;
  }
  auto file = OpenDriveFile(options.folder, options.bytes);
  if (!file.ok()) {
    fmt::print(stderr, "{}\n", file.status().message());
    return 1;
  }
  const std::shared_ptr<Drive> drive =
      options.threads ? ThreadDriveOn(std::move(*file)) : DriveOn(std::move(*file));
  Measurement measurement(options, drive);
  nlohmann::json report;
  measurement.Write(report);
  measurement.Read(report);
  const Time began = Now();
  std::promise<size_t> listed;
  ScanDrive(
      *drive, [] {}, [&](const Scanned& found) { listed.set_value(found.listings.size()); });
  report["objects_listed"] = listed.get_future().get();
  report["listing_s"] = Seconds(Now() - began);
  fmt::print("{}\n", report.dump());
  return 0;
}

}  // namespace
}  // namespace rangewell::storage

int main(int argc, char** argv) {
  rangewell::storage::Options options;
  CLI::App app("Write a log to DIR/rangewell.disk, read ranges from it and list it. The file is left there");
  app.option_defaults()->always_capture_default();
  const auto size = CLI::AsSizeValue(/*kb_is_1000=*/true);
  app.add_option("DIR", options.folder)->required();
  app.add_option("--size", options.bytes)->transform(size)->check(CLI::Range(uint64_t{1} << 27, UINT64_MAX));
  app.add_option("--object", options.object_bytes)->transform(size)->check(CLI::Range(1 << 20, 1 << 30));
  app.add_option("--range", options.range_bytes)->transform(size)->check(CLI::PositiveNumber);
  app.add_option("--ranges", options.ranges, "In each read")->check(CLI::PositiveNumber);
  app.add_option("--readers", options.readers)->check(CLI::Range(1, 1024));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 3600.0));
  app.add_flag("--threads", options.threads, "In place of io_uring");
  CLI11_PARSE(app, argc, argv);
  return rangewell::storage::Run(options);
}
