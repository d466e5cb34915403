# A write to a mapped file can leave its time unchanged

**This bug is open for a mapped model that is written through a mapping or from another host, and otherwise fixed.**

**Who found it.** A tester of the connectors, a model.

**How it showed.** Two SGLang engines had mapped one adapter. It was overwritten by `cp -p` from a file with the same time, or through `np.memmap` on tmpfs. One engine then gave 3 wrong answers of 3.

**The cause.** `kv/mapped_files.py` notices a write by the file's size and time of modification.

**The fix.** SGLang's adapters are copied out of their files before they are named, so no later write changes them. That costs their size in memory.

**The second fix.** On a CPU, transformers maps the whole model, and a copy could double the memory that several processes need. The time of the last change of status would show `cp -p`, but also a harmless `chmod` or rename, and not a write through a mapping on tmpfs.
So the files are now also watched by inotify, which tells a write from a `chmod` or a rename. That costs one more system call for each check, and only where a model is mapped.

**Still open.** inotify hears of no write through a mapping or from another host, and of none once its user has run out of watches. Such a write is missed if it also keeps the file's time.
Only reading the whole model again before each load and save would show it.

**The tests.** `test_an_adapter_is_not_changed_by_a_write_to_its_file` and `test_so_does_one_that_keeps_the_files_time` failed before. `test_so_does_such_a_write_through_a_mapping` is expected to fail.
