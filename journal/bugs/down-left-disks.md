# `rangewell down` left the disks of `up --disk-size` behind

**Cause.** `down` deleted the ledger, but not the disks. No later pool could use their objects, and their space stayed reserved.

**Fix.** `down`, Ctrl-C and an `up` that fails delete the file of each disk that `up` gave a node, and its folder if that is then empty.

**Test.** `test_down_deletes_the_disks_that_up_made_and_no_other_file` failed before.
