# Disk settings are misread in a file or a variable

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

**The fix.** `MakeConfigurable` takes every `needs` away from the parser, as it did with `required`, and `Configure` checks them once all sources are merged.
A file's or a variable's value now reaches its option with its quotes, as a flag's does, so only one place takes them off. `MembersOf` splits the list.
The same mistake let `RANGEWELL_REPLACE` pass beside `init --just-created`. And as a flag, `--disk '"a,b"'` also made folders with quotes in their names.

**The test.** `tests/cluster/program/test_disk_settings.py` gives each case as a flag, as a variable and in a file. Without the fix 16 of its 30 cases fail.
