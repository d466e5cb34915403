# A write to a mapped file can leave its time unchanged

**Who found it.** A tester of the connectors, a model.

**How it showed.** Two SGLang engines had mapped one adapter. It was overwritten by `cp -p` from a file with the same time, or through `np.memmap` on tmpfs. One engine then gave 3 wrong answers of 3.

**The cause.** `kv/mapped_files.py` notices a write by the file's size and time of modification.

**The fix.** SGLang's adapters are copied out of their files before they are named, so no later write changes them. That costs their size in memory.

**The second fix.** On a CPU, transformers maps the whole model, and a copy could double the memory that several processes need. The time of the last change of status would show `cp -p`, but also a harmless `chmod` or rename, and not a write through a mapping on tmpfs.
So the files are now also watched by inotify, which tells a write from a `chmod` or a rename. That costs one more system call for each check, and only where a model is mapped.

**Open for a while.** inotify hears of no write through a mapping or from another host, and of none once its user has run out of watches. Such a write is missed if it also keeps the file's time.
Only reading the whole model again before each load and save would show it.

**The tests.** `test_an_adapter_is_not_changed_by_a_write_to_its_file` and `test_so_does_one_that_keeps_the_files_time` failed before. `test_so_does_such_a_write_through_a_mapping` was expected to fail.

## Nothing is watched

The watch is gone, with its inotify instance, its descriptors and its system calls for each load and save. No tensor that is named lies in a file any more:

- When an engine's model has loaded, whichever of its tensors lie in a mapped file are copied out. That includes those in its modules' dicts and lists, which the watch had missed. Engines copy nearly all their weights anyway.
- `Weights.add` is given tensors that may be mere views of a model's, so a copy there would not help. If they lie in a file, the engine does without the pool, and says why. The transformers example calls `copy_out_of_files` first.

| Option | Why not |
| --- | --- |
| Touch each page of the private mapping, so that the kernel copies it | Truncating the file, as `cp` does, drops even those copies |
| Put anonymous memory in the mapping's place, with `mremap` | It would serve `Weights.add` too, but behind torch's back and through ctypes |

Neither was run.

**The cost.** On a CPU, the example now needs memory for the whole model in each process.
Memory that is mapped shared and writable is left alone, as it was by the watch: engines make such mappings to write to them, and no loader gives a checkpoint so.

**The tests.** `test_no_later_write_to_its_file_changes_a_model`, `test_tensors_that_are_used_as_they_are_must_not_lie_in_a_file` and `test_it_gives_the_same_answer_if_meanwhile` failed before.
They replace the expected failure, and three tests which asserted that a write changes the model and ends the trust.
