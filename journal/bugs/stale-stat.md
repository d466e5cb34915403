# `stat` described a removed version

**Found by** the audit's `stale_node`, for up to 9.5 s after the remove. The documents admitted it, and said the same of `cached` and of a read of no bytes.

**Cause.** A standby, a replaced owner or the client's cache can name a version for as long as its lease lasts. A read is safe because it then asks a node. These calls asked none.

**Fix.** They take a confirmed owner's answer as it is. Any other must be borne out by a holder, which is asked for the manifest. So they still work through a takeover.
`cached` no longer has any effect. A read of a whole object takes its size from any cached placement, since the read itself checks the version.

**Tests.** The story `AStandbyThatHearsNothingMakesNoRemovedVersionSeemToExist` (8 of 8 seeds failed before), and `test_a_cached_stat_describes_the_new_version`.
The simulator's checker no longer allows a stat a lease of lag, or excuses a read of no bytes.

**Cost.** A stat that a standby answers takes a round trip to the holders for each key, and fails if none answers. One with `cached` costs a lookup, so it
fails while every meta server is away, unless it accepts expired placements. Not measured.
