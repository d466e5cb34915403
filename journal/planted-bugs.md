# The planted bugs, after the round of fixes

A fixer, which was a model, ran `make test-planted` and wrote the tests named here.
