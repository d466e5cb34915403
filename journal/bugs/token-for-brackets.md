# A token for the namespace `[*]` opened every namespace

**How it showed.** A tester of the operator's tools noticed it.

**The cause.** The parser of the command line takes a word in square brackets for a list.

**The fix.** `rangewell token` refuses such a word.

**The test.** `test_a_name_in_brackets_gives_no_token_for_other_namespaces`.

**The cost.** Such a namespace can have no token of its own.
