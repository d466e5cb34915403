# A meta server restarted without `--replicas 3` acknowledged puts with two replicas

**How it showed.** A review of `d553a18` did just that, and nothing warned of it. The same held for `--shedding off`.

**The cause.** Both were each server's own.

**The fix.** They are in the pool's map (`meta/settings`). A server without the flag uses the pool's. When a server starts, a setting changes only if
[every member asks for it](one-flag-changes-the-pool.md), so one mistaken server is overruled and says so, and a rolling restart still changes the pool. Keeping such a server out would have left no way to change them but a new pool.

**The tests.** `test_the_number_of_replicas_changes_only_when_the_meta_servers_agree` and `test_shedding_stays_off_when_meta_servers_are_restarted_without_the_flag` failed before.

**The cost.** The map has new fields. Taking `--shedding off` away no longer turns shedding on: say `--shedding on`.
