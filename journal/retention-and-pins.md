# Retention and pins in the catalog

The protocol (logged ticks, horizons, one hold for each lease and round, condemning when the entry is applied) was
model-checked in the feasibility trial before the project, for one table. This entry records what that left open. The
choices were reasoned, not measured. They are checked by `tests/unit/catalog/model_test.cpp`, which compares 200 random
histories of 500 steps with a full copy of every version: each read's answer or refusal, that nothing needed is ever
condemned, and that in the end everything else is.

## When is a version replaced?

Version numbers are global and retention is per table. If any commit replaced the version of every table, a busy table
would make a quiet one refuse "version 5" although version 5 is its current content. So a table's version is replaced by
the table's own next change.

No file or version carries a clock reading. Each round notes (latest version, clock), and a table's horizon is its last
change among the versions noted at least its retention ago. A change of retention therefore rewrites nothing.

## A query must find its tables under a retention of zero

A statement gets its version first and looks up its tables some milliseconds later. A commit and a round in between would
refuse a plain SELECT with 72000.

| Option | Verdict |
|---|---|
| Pin each table when it is looked up, and no more | Has that failure |
| Pin every table for the whole statement | An hour-long query keeps dead files of tables that it never reads |
| Enforce a minimum retention | Breaks the stated bound on when a version is refused |
| **Pin every table for a minute, and those looked up until the end** | Chosen |

The first version counted that minute from the log's clock at the time of the pin. But the clock moves only in rounds, and
the first round after a store outage adds the whole outage, which would end the minute at once. It now starts at the first
round after the pin.

There is a second gap, between learning a confirmed slot and pinning it: a hold made in between may already have let that
slot's version go. `Pin` then reads at the hold's slot, which is confirmed and newer. Retrying would also be right, but
could starve under frequent rounds.

## A pin keeps one version

Holding a table's horizon at its oldest pin is simpler, but then one long query keeps every file written and replaced
since. Pins are kept as a set instead. Below the horizon, a version's record survives exactly as long as its files do, and
both go in the same round. So after a lease has been closed, a look-up finds the whole version or is refused; it cannot
find a version with some files collected. The one addition since is the inputs of later compactions ([repairs.md](repairs.md)).

## A forgotten table is not a missing table

Once a dropped table has been collected, "no such table" would be a wrong answer about a version at which it existed.
Refusing every unknown name below the last forgotten drop needs one number, but then a short-lived scratch table turns
true "no such table" answers into 72000, even at an open transaction's own version. So the name and its version range
outlive the table, for the last 10,000 such tables, and the single number takes over beyond those.

## Commit or give up, but never both

A commit whose outcome is unknown may still be on its way to the log when its files are given up. Whichever is applied
first *settles* each file, and the other then has no effect. That needs a record of every settled file for ever. File IDs
are the lease followed by a counter, so the record is a set of runs, and closing a lease settles its whole range as one
run. "Settled and not referenced" can never become false again, which makes it safe to sweep from a replica that lags.
A file of a lease that the replica has not heard of is simply not settled.
