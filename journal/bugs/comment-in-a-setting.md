# A comment after a setting became part of its value

**How it showed.** A tester of the operator's tools noticed it. Two nodes with `domain = rack1`, one of them with a comment after it, would be in different failure domains, and so could hold both replicas of an object.

**The cause.** Only whole lines were taken for comments.

**The fix.** A `#` after white space begins a comment.

**The test.** `test_flags_then_the_environment_then_the_file` has such a line.

**The cost.** A value in a file cannot contain a space followed by `#`.
