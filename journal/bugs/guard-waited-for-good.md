# The guard waited for good, though every member was up

**How it showed.** A tester found three ways. Nothing was lost in any.

| When | Why | The fix | The test, which failed before |
| --- | --- | --- | --- |
| A certificate had expired, and was renewed while guards waited | They read it once | They read it every second | `test_a_guard_that_waits_takes_up_renewed_certificates` |
| A voter rebooted before a learner was promoted | The learner counted towards a quorum, which then never served | A member that says it is a learner is left out | `test_a_learner_makes_no_quorum` |
| A power cut, with `localhost` first in `--listen-peer-urls` | The guard listened only at the first | It listens at all | `test_a_guard_answers_wherever_its_member_listens_for_peers` |

**The cost.** A member that has been promoted, but has yet to apply that, is taken for a learner. The guard's log still gives no reason why a member is not heard from.
