# A split GGUF was named by one of its shards

**How it showed.** A tester found it by reading, and a test confirmed that a change to the second shard left the name as it was. We did not get wrong tokens from it: by reading, SGLang's `gguf`
loader opens only the file that it is given, and vLLM 0.32 has no such loader of its own. A plug-in's may read them all.

**Cause.** A model that was given as a file was taken to be that file alone.

**Fix.** A file named like `model-00001-of-00003.gguf` stands for all of its shards. If one is missing the engine is refused, and told which.

**Test.** `test_a_split_gguf_by_all_of_its_shards`.

**Cost.** A start reads every shard. Not measured.
