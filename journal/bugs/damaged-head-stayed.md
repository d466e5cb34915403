# A log's head with a damaged key stayed in the ledger

Damage to the end of a head's key leaves it among the other heads, such as `head/000p`. Its shard's log was repaired, but nothing deleted that cell,
and every takeover read it. It was seen in the code while the test of damaged records, which required their deletion, was converted.

The sweeper now deletes any head whose key is not that of a shard. The test is `test_a_damaged_log_costs_no_object[the end of its key]`.
