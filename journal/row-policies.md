# Row policies

A retailer could not open Varve to its stores and suppliers: nothing limited a user to some rows. Thousands of such users
send the same few texts, so a policy must leave them all that a `WHERE` has: one kept plan, pruning, sorted copies and
summaries. And no kept result or error may carry a row from one user to another.

| Option | Verdict |
|---|---|
| Bind the table as a view with the policy's `WHERE` | Not built. `current_user` would put the user into each plan's key, and the optimiser moves the query's own conditions below the subquery's join, where they fail on hidden rows |
| The same behind a barrier, as in PostgreSQL | Not built. A barrier also stops the date filters that prune, and hides the star from summaries and kernels |
| An unknown function in the plan, like an open condition | Not built. The optimiser may move it, so each plan would have to be checked afterwards |
| Binding only marks the scan with the user's rule. Each run evaluates the subqueries to constants and adds plain filters | Chosen. Nothing can move them, and all later steps see a `WHERE` |

The price: the optimiser orders joins without knowing how little passes, summaries must be told the policy's columns,
and a subquery must be one that can run without the row. A correlated `EXISTS` is cut into such a query and a test.

**What is kept.** A user's snapshot puts the rule into each table's definition, which plans and results already compare.
A result also notes the digest of the test, and asks for it again. The test is kept for each user by the content of the
columns that it read. One that calls `now()` or `pg_has_role` is made for each statement.

**Failing closed.** No fragment is sent while a scan has its rule. The catalog refuses a bound user's write unless it
names the rule that it obeyed, and that is still the rule at the commit.

**What had to be hidden.** `EXPLAIN` shows filters that come from statistics, and the count of pruned files finds a
column's maximum by bisection. So bound users get neither. Withholding statistics from the optimiser instead would have
cost every query.

## Cost

`python -m bench.retail.policies`, 30 million lines with the set-up, 2 cores of a busy machine, reuse off. Each tile ran
both ways in turns, 3,000 a round, with equal answers. CPU ms a query, coordinator + worker:

| Round | Store, `WHERE` | Policy | Ratio | Supplier, `WHERE` | Policy | Ratio |
|---|---|---|---|---|---|---|
| Cold | 1.98 + 1.47 | 2.07 + 1.68 | 1.09 | 2.13 + 1.33 | 2.54 + 1.46 | 1.15 |
| 2 | 1.45 + 0.99 | 1.52 + 0.95 | 1.01 | 1.54 + 1.11 | 1.81 + 1.08 | 1.09 |
| 3 | 1.44 + 0.89 | 1.50 + 0.89 | 1.03 | 1.50 + 0.87 | 1.66 + 0.86 | 1.06 |
| 4 | 1.34 + 0.95 | 1.42 + 0.97 | 1.04 | 1.36 + 0.67 | 1.52 + 0.72 | 1.10 |

A second run, on later code, gave 1.04, 1.04, 1.03 and 1.08 for stores, and 1.12, 1.21, 1.11 and 1.10 for suppliers.
Neither had writes; one that changes what the subqueries read has each user's run again. For an administrator's queries,
the new functions were 0.25% of the coordinator's samples. Most of that compared ties, and is now skipped.

Sampled queries are bound as their user, so chosen summaries get the policies' columns. The sampler has no workers, so
it guesses that a policy on one column leaves one value. It never chooses a copy by what a subquery looks up.

Three faults were planted at once: no second look at a result's test, no policy columns for summaries, and conditions
that can fail before the policy's. The random tests of reuse and of derived files failed, as did those of errors.

## Limits for users

`max_statements` refuses, and does not queue: a waiting statement holds a thread, and a user's own open cursors would
keep it waiting for ever. Each coordinator counts by itself. Unlike in PostgreSQL, members get a role's defaults, since
nobody logs in as a role.
