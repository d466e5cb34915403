# Measuring the metadata without records

The ledger had lost its record for each key, and nothing had measured the result. Every run here was on a few cores of a 32-core Intel virtual
machine whose other cores were busy compiling, at a load of about 60. The targets are for 32 cores.

## The scenarios

`outage`, `many` and `wide` are plans for the one replay engine. A generator of its own would have been cheaper for `many`, since the engine keeps every call in memory and has nodes
log every replica. It was not built, because only those logs tell a fair miss from a lost object. Checking 2 million objects took about 45 s.
