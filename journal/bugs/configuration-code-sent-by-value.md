# An edit to the code of a model's configuration left its identity as it was

**How it showed.** A tester edited one host's copy of a hub model's configuration class. Both vLLM engines logged one identity, and the untouched one
gave 16 of 16 wrong tokens.

**The cause.** vLLM's front end imports that class and sends the workers the class itself. They named only the files that they had imported, and the
class's commit.

**The fix.** The identity describes the class by what it holds: its functions' code, and the values and other functions of the model's that those use.
That needs no file, which a worker on another host may not have.

**The test.** `test_and_an_edit_of_that_class_though_the_worker_has_no_file_of_it`, which failed without the fix.

**The cost.** Engines with such a class share state only under one release of Python. Every identity changes once.

**What a second tester found.** Values of other libraries' classes, such as a `SimpleNamespace`, were named only by their type, and 16 of 16 tokens were wrong. They are now described as they are pickled.
The first version also took in the model's folder, through `__name__`, and addresses, through a generated `__doc__`, so some engines never shared. Both are left out.
`test_whatever_kind_of_value_that_class_uses` and `test_but_neither_its_folder_nor_where_its_values_lie_in_memory` failed before.
