// A record that is judged again from its file must get the verdicts that it got in memory.
#include "workload/record_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace rangewell::bench {
namespace {

TEST(RecordFile, KeepsEveryTimeExactly) {
  constexpr double kThird = 1.0 / 3;
  Record record;
  record.workload.AddKey("k");
  record.workload.Put(kThird, 0, 0, 1000);
  record.outcomes = {{.start = 2 * kThird, .end = 4 * kThird, .code = Code::kOk}};
  record.workload.faults = {{.t = 5 * kThird, .action = Action::kKill, .target = {Role::kNode, 0}}};
  record.replica_events = {{{.t = 7 * kThird, .kind = ReplicaEvent::kPublished}}};

  const std::filesystem::path file = testing::TempDir() + "record-" + std::to_string(getpid());
  WriteRecord(file, record, {}, {});
  const Record read = ReadRecord({file}, false);
  std::filesystem::remove(file);

  EXPECT_EQ(read.workload.ops.at(0).t, kThird);
  EXPECT_EQ(read.outcomes.at(0).start, 2 * kThird);
  EXPECT_EQ(read.outcomes.at(0).end, 4 * kThird);
  EXPECT_EQ(read.workload.faults.at(0).t, 5 * kThird);
  EXPECT_EQ(read.replica_events->at(0).t, 7 * kThird);
}

}  // namespace
}  // namespace rangewell::bench
