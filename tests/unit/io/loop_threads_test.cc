#include "io/loop_threads.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

namespace rangewell::io {
namespace {

// As systemd's SystemCallFilter=~@resources does.
void DieAtSchedSetattr() {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sched_setattr, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

TEST(ShortTimeSlices, AreNotAskedForWhereThatCouldKillTheProcess) {
  EXPECT_EXIT((DieAtSchedSetattr(), AskForShortTimeSlices(), raise(SIGKILL)),
              testing::KilledBySignal(SIGKILL), "");
}

}  // namespace
}  // namespace rangewell::io
