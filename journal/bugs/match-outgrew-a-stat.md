# `PrefixCache.match` raised on a chain of many large objects

**How it showed.** A tester saved 1,100 prompts of 16,000 blocks, each of which parted from the others one block later. Every match along that chain then raised `ValueError`.

**The cause.** A match bounded its stats by their keys, but a stat also returns at most 128 MiB of attributes.

**The fix.** When a stat is refused so, the match asks for half as many keys.

**The test.** `test_a_chain_with_more_attributes_than_one_stat_returns_is_matched_whole` failed before. It stands in for the limit with a smaller one.

**The cost.** None for other chains.
