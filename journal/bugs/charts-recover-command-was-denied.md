# The chart's `recover` command was denied with the manual's own Secret

**Found by.** A tester of the operator's tools, a model.

**How it showed.** "hostname mismatch", with a Secret that was made as deploy/README.md says.

**Cause.** That certificate has only the meta servers' full names, and the command dialled short ones.

**Fix.** The command has the full names. The address that the chart prints now also has the pool's id, so that a client never takes another pool's server for its own.
Helm's notes cannot see an id that is in a Secret, so unless `poolId` is set they give the command that prints it.

**Test.** `test_the_manuals_recover_command_dials_only_names_in_the_manuals_certificate`. The tester's script has the old command written into it. With the new one, which is its control, the pool is recovered.

**Cost.** None.
