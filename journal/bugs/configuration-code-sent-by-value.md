# An edit to the code of a model's configuration left its identity as it was

**How it showed.** A tester edited one host's copy of a hub model's configuration class. Both vLLM engines logged one identity, and the untouched one
gave 16 of 16 wrong tokens.

**The cause.** vLLM's front end imports that class and sends the workers the class itself. They named only the files that they had imported, and the
class's commit.

**The fix.** The identity describes the class by what it holds: its functions' code, and the values and other functions of the model's that those use.
That needs no file, which a worker on another host may not have.

**The test.** `test_and_an_edit_of_that_class_though_the_worker_has_no_file_of_it`, which failed without the fix.

**The cost.** Engines with such a class share state only under one release of Python. Every identity changes once.
