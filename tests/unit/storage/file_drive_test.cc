#include "storage/disk/file_drive.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>

#include "base/limits.h"

namespace rangewell::storage {
namespace {

using testing::HasSubstr;

// In the working folder, since /tmp may have no direct I/O.
class DriveFolder : public testing::Test {
 protected:
  DriveFolder() {
    RW_CHECK(mkdtemp(folder_.data()) != nullptr);
    spdlog::default_logger()->sinks().push_back(log_);
  }
  ~DriveFolder() override {
    spdlog::default_logger()->sinks().pop_back();
    std::filesystem::remove_all(folder_);
  }

  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  std::string folder_ = "drive-XXXXXX";
};

TEST_F(DriveFolder, TheFileIsThisUsersAloneAndOneNodesAtATime) {
  auto file = OpenDriveFile(folder_ + "/new", 16 * kMiB);
  ASSERT_TRUE(file.ok()) << file.status().message();
  const std::string path = file->path;
  EXPECT_EQ(std::filesystem::status(path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  EXPECT_THAT(OpenDriveFile(folder_ + "/new", kMiB).status().message(), HasSubstr("in use"));
  EXPECT_EQ(std::filesystem::file_size(path), 16 * kMiB);
  file->descriptor = io::Descriptor();

  std::filesystem::create_symlink("new/rangewell.disk", folder_ + "/rangewell.disk");
  EXPECT_FALSE(OpenDriveFile(folder_, kMiB).ok());
  ASSERT_EQ(chmod(path.c_str(), 0644), 0);
  EXPECT_THAT(OpenDriveFile(folder_ + "/new", kMiB).status().message(), HasSubstr("only this user"));
  EXPECT_EQ(std::filesystem::file_size(path), 16 * kMiB);
}

// A lock without a live process's beside it is what an ended one leaves while its transfers hang.
TEST_F(DriveFolder, OneThatAnEndedProcessStillWritesToIsOpenedOnceItHasFinished) {
  const std::string path = OpenDriveFile(folder_, 16 * kMiB)->path;
  io::Descriptor lingering(open(path.c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_EQ(flock(lingering.number(), LOCK_EX), 0);
  auto drives = OpenDrives({folder_, folder_ + "/sound"}, 16 * kMiB, 1h);
  ASSERT_TRUE(drives[0].ok() && drives[1].ok());
  EXPECT_TRUE(!(*drives[0])->opened() && (*drives[1])->opened());
  const BlockBuffer block(1);
  std::promise<int> read;
  (*drives[0])->Submit({{Drive::Transfer::kRead, 0, block.bytes()}}, [&](int error) {
    read.set_value(error);
  });
  lingering = io::Descriptor();
  EXPECT_EQ(read.get_future().get(), 0);
  (*drives[0])->Stop();
}

TEST_F(DriveFolder, OneThatFailsToOpenIsTriedAgain) {
  const std::string path = PathOfDriveIn(folder_);
  ASSERT_EQ(mknod(path.c_str(), S_IFSOCK | S_IRUSR | S_IWUSR, 0),
            0);  // It gives ENXIO, as a lost device does.
  auto drives = OpenDrives({folder_}, 16 * kMiB, 1h);
  ASSERT_TRUE(drives[0].ok());
  std::promise<void> answered;
  (*drives[0])->Post([&] { answered.set_value(); });
  std::filesystem::remove(path);
  answered.get_future().wait();
  EXPECT_TRUE((*drives[0])->opened());
  (*drives[0])->Stop();
}

// Its node's other objects would wait as long. The pool waits for its own: see DiskLabels::AwaitsDrive.
TEST_F(DriveFolder, TheStartDoesNotWaitALeaseForOneThatFails) {
  ASSERT_EQ(mknod(PathOfDriveIn(folder_).c_str(), S_IFSOCK | S_IRUSR | S_IWUSR, 0), 0);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_TRUE(OpenDrives({folder_}, 16 * kMiB, 1h)[0].ok());
  EXPECT_LT(std::chrono::steady_clock::now() - began, kLease);
}

TEST_F(DriveFolder, ButNoneIsMadeInItsPlaceWhileItIsUnmounted) {
  const std::string mounted = folder_ + "/mounted";
  const std::string path = OpenDriveFile(mounted, 16 * kMiB)->path;
  io::Descriptor lingering(open(path.c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_EQ(flock(lingering.number(), LOCK_EX), 0);
  auto opening = std::async(std::launch::async, [&] { return OpenDrives({mounted}, 16 * kMiB, 1h); });
  while (log_->last_raw().empty()) std::this_thread::sleep_for(10ms);
  std::filesystem::rename(mounted, folder_ + "/away");
  auto drives = opening.get();
  ASSERT_TRUE(drives[0].ok());
  Drive& drive = **drives[0];
  lingering = io::Descriptor();
  while (log_->last_raw().size() < 2 && !drive.opened()) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(std::filesystem::remove_all(mounted), 0U);
  std::filesystem::rename(folder_ + "/away", mounted);
  while (!drive.opened()) std::this_thread::sleep_for(10ms);
  drive.Stop();
}

TEST_F(DriveFolder, AnErrorThatNoSettingCausesMeansABadDrive) {
  for (const int error : {EIO, EBADMSG, EUCLEAN, ENOMEDIUM, ETIMEDOUT, EROFS})
    EXPECT_EQ(CodeForOpening(error, folder_), Code::kUnavailable) << error;
  for (const int error : {ENOENT, EACCES, ENOSPC, EROFS})
    EXPECT_EQ(CodeForOpening(error, folder_ + "/absent"), Code::kInvalid) << error;
}

TEST_F(DriveFolder, ASizeThatCannotBeHadLeavesTheFileAsItWas) {
  const std::string path = OpenDriveFile(folder_, 16 * kMiB)->path;
  std::fstream(path) << "kept ";
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit lower{24 * kMiB, before.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &lower), 0);
  const Status refusal = OpenDriveFile(folder_, 32 * kMiB).status();
  setrlimit(RLIMIT_FSIZE, &before);
  std::signal(SIGXFSZ, handler);
  EXPECT_THAT(refusal.message(), HasSubstr("could not be reserved"));
  EXPECT_EQ(std::filesystem::file_size(path), 16 * kMiB);

  ASSERT_TRUE(OpenDriveFile(folder_, 16 * kMiB).ok());
  std::string word;
  std::ifstream(path) >> word;
  EXPECT_EQ(word, "kept");
}

// A thread that waits for a stalled drive outlives a kill, and with it every descriptor that it has.
TEST_F(DriveFolder, ThreadsThatWaitForADriveHaveNoOtherDescriptor) {
  if (syscall(SYS_close_range, INT_MAX, INT_MAX, 0) != 0) GTEST_SKIP() << "close_range is not allowed here";
  const io::Descriptor other(open(folder_.c_str(), O_RDONLY | O_CLOEXEC));
  const auto drive = ThreadDriveOn(std::move(*OpenDriveFile(folder_, 16 * kMiB)));
  const auto waits_without_it = [&](const std::filesystem::path& task) {
    std::string name;
    std::ifstream(task / "comm") >> name;
    return name == "disk" && !std::filesystem::exists(task / "fd" / std::to_string(other.number()));
  };
  const auto count = [&] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"), waits_without_it);
  };
  for (int tries = 0; tries < 3000 && count() < 32; ++tries) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(count(), 32);
}

class Drives : public DriveFolder, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    DriveFile file = std::move(*OpenDriveFile(folder_, 16 * kMiB));
    drive_ = GetParam() ? UringDriveOn(file) : ThreadDriveOn(std::move(file));
    if (!drive_) GTEST_SKIP() << "io_uring is not allowed here";
  }

  int Await(std::vector<Drive::Transfer> transfers) {
    const auto done = std::make_shared<std::promise<int>>();
    drive_->Submit(std::move(transfers), [done](int error) { done->set_value(error); });
    return done->get_future().get();
  }

  std::unique_ptr<Drive> drive_;
};

TEST_P(Drives, ABatchOfMoreThanFitsInFlightReadsWhatWasWritten) {
  constexpr size_t kBlocks = 1000;
  const BlockBuffer written(kBlocks), read(kBlocks);
  for (size_t i = 0; i < written.bytes().size(); ++i) written.bytes()[i] = static_cast<std::byte>(i % 251);
  ASSERT_EQ(Await({{Drive::Transfer::kWrite, kMiB, written.bytes()}}), 0);
  ASSERT_EQ(Await({{Drive::Transfer::kFlush}}), 0);
  std::vector<Drive::Transfer> reads;
  for (size_t at = 0; at < read.bytes().size(); at += kBlockBytes)
    reads.push_back({Drive::Transfer::kRead, kMiB + at, read.bytes().subspan(at, kBlockBytes)});
  ASSERT_EQ(Await(reads), 0);
  EXPECT_TRUE(std::ranges::equal(read.bytes(), written.bytes()));
  std::filesystem::resize_file(drive_->name(), 2 * kMiB);
  EXPECT_EQ(Await(reads), Drive::kCutShort);
}

TEST_P(Drives, CallbacksRunOneAtATimeAndNoneAfterAStop) {
  const BlockBuffer buffer(1);
  int count = 0;
  std::promise<void> enough;
  std::function<void()> next = [&] {
    if (++count == 5000) enough.set_value();
    count % 2 == 0 ? drive_->Post(next)
                   : drive_->Submit({{Drive::Transfer::kWrite, 0, buffer.bytes()}}, [&](int) { next(); });
  };
  std::ranges::fill(buffer.bytes(), std::byte{1});
  for (int i = 0; i < 20; ++i) drive_->Post(next);
  enough.get_future().wait();
  drive_->Stop();
  const int at_stop = count;
  drive_->Post(next);
  drive_.reset();
  EXPECT_EQ(count, at_stop);
}

INSTANTIATE_TEST_SUITE_P(UringAndThreads, Drives, testing::Bool());

}  // namespace
}  // namespace rangewell::storage
