# `RANGEWELL_POOL` outranked `--pool`, so `rm` removed from the wrong pool

**How it showed.** A tester exported the variable, as the operations guide says to, and named a second pool with the flag. `put`, `read`, `stat`, `rm` and `status` all acted on the first, and
reported success. In the same way `RANGEWELL_CONFIG` outranked `--config` for `node` and `meta`.

**The cause.** These commands keep the option in one variable. CLI11 applies the environment to the options of every command, chosen or not, and a later one then overwrote the flag.

**The fix.** The program reads both variables before it parses its flags.

**The tests.** `test_the_pool_flag_outranks_its_variable` and `test_the_config_flag_outranks_its_variable` failed before.

**The cost.** None.
