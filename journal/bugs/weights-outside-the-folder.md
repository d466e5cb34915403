# Weights outside a model's folder were no part of its name

**How it showed.** A tester replaced a base model's weights between two runs of the example for transformers, which was given a LoRA adapter's folder.
24 of 24 tokens were wrong. The same happened when the index of a model's shards named files in another folder.

**The cause.** Only the files in the folder were read, and transformers follows both `adapter_config.json` and the index out of it.

**The fix.** Every file that an index names is read and watched with the rest, for all engines. The example refuses a folder that has an adapter.

**The test.** `test_a_file_that_an_index_names_is_part_of_the_weights_wherever_it_lies` and `test_so_is_an_adapter_whose_base_lies_elsewhere` failed
before. The tester's script for the index now shows no harm. That for the adapter needs peft, and was not run again.

**The cost.** The example serves an adapter only without the pool.

**A second tester** found a third way out of the folder, `transformers_weights` in `config.json`. The example refuses that too, and `test_so_is_a_configuration_that_says_where_its_weights_are` failed before.
