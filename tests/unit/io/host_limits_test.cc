#include "io/host_limits.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

namespace rangewell::io {
namespace {

namespace fs = std::filesystem;

class HostLimits : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root_.data()), nullptr); }
  void TearDown() override { fs::remove_all(root_); }

  void Write(const fs::path& file, const std::string& text) const {
    fs::create_directories(root_ / file.parent_path());
    std::ofstream(root_ / file) << text << "\n";
  }

  std::string root_ = fs::temp_directory_path() / "rangewell-XXXXXX";
};

TEST_F(HostLimits, CoresFollowTheAffinity) {
  std::thread([&] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(UsableCores(root_), 1);
  }).join();
}

TEST_F(HostLimits, AvailableMemoryIsNotJustTheFree) {
  EXPECT_EQ(AvailableShareOfMemory(root_), 0);
  Write("proc/meminfo", "MemTotal:    4000 kB\nMemFree:  10 kB\nMemAvailable:   1000 kB\nBuffers: 5 kB");
  EXPECT_EQ(AvailableShareOfMemory(root_), 0.25);
}

TEST_F(HostLimits, TheLeastLimitOfAnyGroupAboveCounts) {
  const int without_quota = UsableCores(root_);
  Write("proc/self/cgroup", "0::/pod/container");
  Write("sys/fs/cgroup/pod/container/cpu.max", "max 100000");
  Write("sys/fs/cgroup/pod/container/memory.max", "max");
  EXPECT_EQ(UsableCores(root_), without_quota);
  EXPECT_EQ(ControlGroupMemoryLimit(root_), UINT64_MAX);
  Write("sys/fs/cgroup/pod/cpu.max", "150000 100000");
  Write("sys/fs/cgroup/pod/memory.max", "4096");
  EXPECT_EQ(UsableCores(root_), std::min(2, without_quota));
  EXPECT_EQ(ControlGroupMemoryLimit(root_), 4096U);
}

TEST_F(HostLimits, SoDoesOneOfTheFirstVersionOfControlGroups) {
  const int without_quota = UsableCores(root_);
  Write("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/job\n3:memory:/job");
  Write("sys/fs/cgroup/cpu/job/cpu.cfs_period_us", "100000");
  Write("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(UsableCores(root_), without_quota);
  Write("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "50000");
  Write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "8192");
  EXPECT_EQ(UsableCores(root_), 1);
  EXPECT_EQ(ControlGroupMemoryLimit(root_), 8192U);
}

}  // namespace
}  // namespace rangewell::io
