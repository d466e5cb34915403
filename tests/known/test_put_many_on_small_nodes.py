"""The puts of one `put_many` may take 64 MiB between them, however small the nodes are."""

import rangewell
from known.harm import known_issue, promise
from local_pool import PATIENCE


@known_issue(certain=False)
def test_the_objects_of_a_put_many_do_not_refuse_each_other_on_tiny_nodes(start_pool):
    data = bytes(10 << 20)
    with start_pool(nodes=2, memory="16MiB").connect() as pool:
        outcomes = pool.put_many({f"k{i}": data for i in range(24)}, timeout=PATIENCE)
    promise(not any(isinstance(outcome, rangewell.Busy) for outcome in outcomes), "some were refused as busy")
