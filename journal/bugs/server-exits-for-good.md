# A meta server that met a locked ledger was never started again

**How it showed.** A review of `d553a18` started one while its SQLite file was locked. It exited with 2, which the systemd unit took for a wrong setting. So did a name that did not resolve yet.

**The fix.** Both now exit with 3. And the units restart a server whatever its exit code, since no code can tell a wrong path from a volume that is not yet mounted.

**The tests.** `test_a_server_whose_trouble_may_pass_does_not_blame_its_settings` failed before. `test_systemd_restarts_a_server_whatever_its_exit_code` reads the units.

**The cost.** A server with a wrong setting is restarted every second, and says so each time.
