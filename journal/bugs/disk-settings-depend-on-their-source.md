# Disk settings are misread in a file or a variable

**This bug is open.**

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** In a node's file:

| Settings | Outcome |
| --- | --- |
| `disk = "a","b"` | It uses new folders whose names have quotes in them |
| `disk`, and no `disk-size` | It aborts, and calls that a bug of its own |
| `disk-size`, and no `disk` | It runs without disks, and says nothing |
| Both, and the flag `--disk-writes-per-day` | The flag is refused |

The first and third leave a node without its disks, which [then lose their objects](disk-left-out-for-two-seconds.md). A budget of `nan` is also accepted.

**The cause.** CLI11 checks `needs` while it parses the flags, before the other sources are added (`AddDisks` in `cli/main.cc`). A list is unquoted as a whole, before it is split.

**The fix to try.** Check the settings together, once all sources are merged. Split a list first, and unquote each member.

**The test.** `test_half_of_a_disks_settings_are_refused_in_a_file_too`, `test_a_disks_flag_is_accepted_beside_its_settings_in_a_file` and `test_quotes_change_no_disks_folder` are expected to fail.
