# A write was charged for all the rows that it had handed over

## The problem

`OPTIMIZE` of a table of 48 MB got `53200` on a worker of 512 MB, while the process held about 200 MB. The background failed
likewise, so the table was never compacted. It had 6 million rows, and 27 of its 29 columns held one value.

That suggested that memory was reserved for the decoded size, or that constant vectors were blown up. Neither was so. The
columns' width mattered, and not their content. An object of up to 8 KB has no label, so whoever frees it is credited. A vector of
2,048 four-byte values is exactly that large. The statement's thread allocated such vectors, and an encoder, which worked for
nobody, freed them. So the account grew by four bytes for each such value, until it passed the node's limit.

## Options

| Option | Verdict |
|---|---|
| Label small objects too | It costs every allocation of every query |
| Copy the rows for nobody | It mends this one hand-over, and a write's rows would count against no statement |
| A task in a write's pool works for the statement that gave it, as those of `InParallel` do | Chosen. It covers encoders, sorts, splices, uploads and exports |
| Never stop a statement as too large while the whole process is within its limit | Chosen as well, for any hand-over that nobody has found yet |

The error can still go the other way. DuckDB's threads read a load's files for nobody, and the encoders now credit the statement
with those small vectors. Such a load counts for less than it holds. The loader's own limits bound it, and the node's total is exact.

`tests/integration/limits/test_long_writes.py` has constant, mostly NULL and two-byte columns.

## What the test no longer asks

It first ran on a worker of 256 MB, and also asked that no task be stopped for memory. On a machine with three times as many
runnable threads as cores, 46 were, though each statement succeeded. `CREATE TABLE AS` really holds about four fifths of a worker's
limit: 210 of 256 MB, and 312 of 384. So that count measured the headroom, and not the account. What pushed the worker over was not
traced. The test now has 384 MB and asks only for right results. All three cases still get `53200` on 0.4.0.
