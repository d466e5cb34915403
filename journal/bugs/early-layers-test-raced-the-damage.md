# The test of early layers raced the damage that it had planted

**How it showed.** A review of `d553a18` saw `test_early_layers_are_announced_though_a_later_one_never_lands` fail 6 times in
60 on busy cores, with no layer announced.

**Cause.** A load reads three chunks at once. While one of the first layer's was held up, later ones could reach the damage,
and have the only replica dropped. That is a fair miss.

**Fix.** The test runs twice. With a ring that allows one chunk at a time the events have one order, and exactly four layers must
be announced, where one used to do. With chunks side by side it keeps every check of the bytes and of the layers' order.

**Test.** Both passed 60 times of 60, twenty at a time on six cores.

**Cost.** None: only the test changed.
