"""The tests that `make test` runs on host memory, with this folder's `device`."""

from cluster.kv.test_pipeline import *  # noqa: F403
