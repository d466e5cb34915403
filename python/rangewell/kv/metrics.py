"""The figures that every connector reports, each through its engine's own metrics."""

COUNTERS = {
    "lookups": "Keys looked up in Rangewell.",
    "matched_tokens": "Tokens that matches found in Rangewell.",
    "loaded_bytes": "Bytes loaded from Rangewell.",
    "saved_bytes": "New bytes saved in Rangewell.",
    "failed_loads": "Loads from Rangewell that came up short.",
    "failed_saves": "Saves to Rangewell that failed or were dropped.",
}
HISTOGRAMS = {
    "match_seconds": "How long it took to learn what Rangewell holds.",
    "load_seconds": "How long a load from Rangewell took.",
    "save_seconds": "How long a save to Rangewell took.",
}
MISSED_TOKENS = "Tokens of whole blocks that neither the engine's own cache nor Rangewell gave, by reason."
IN_USE = "1 while Rangewell is in use. 0 while it is silent or denies access, or once the engine has left it."
NO_IDENTITY = "none"  # That of an engine whose release may not use the pool.
BUCKETS = [0.0005 * 2**power for power in range(16)]
