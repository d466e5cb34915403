# `cp` over a mapped adapter or model gave other engines wrong tokens

**How it showed.** A tester copied a retrained adapter over one of SGLang's `--lora-paths`. That engine went on saving under the old name, and another with the old adapter gave 8 wrong answers of 8. The transformers example did the same when its model was overwritten as it generated.

**The cause.** Those tensors lie in a mapping of the file, so a write to it changes them. The files were looked at only when they were named.

**The fix.** Every named file that the process has mapped is watched, and `Weights.trusted` looks at them each time it is asked: before every save, and around every load. The example asks before it saves.

**The tests.** `test_a_later_write_to_a_file_matters_if_the_engine_has_mapped_it` and `test_it_answers_and_saves_nothing_if_meanwhile` failed before. Both of the tester's scripts show no harm.

**The cost.** A `stat` of each mapped file for each load and save. An engine also leaves the pool if such a file is only moved, deleted or given another mode, since that would hide a write.
