# Views that lend their maker's grants, and SET ROLE

A trial as a data platform's lead found that a reader of dbt's views got `42501` for the raw tables. So no view could mask a column,
and dbt's `role` failed for want of `SET ROLE`.

## Whose grants

A view stores its maker. Each of its sources is looked up by `Snapshot::FindLent`, which takes the columns from the maker's grants
and the policies from the reader's. Kept plans and results already hold only while their look-ups give the same answers, so a look-up
just remembers its lender, and no cache needed a rule of its own.

| Question | Chosen | Why not the other |
|---|---|---|
| Does a loan pass through a plain view? | No, as in PostgreSQL | Whoever may replace the inner view would steer the maker's grants |
| Is the past lent? | No | A view that got its mask by `CREATE OR REPLACE` would show the column one version earlier. So would one whose list of readers has lost a name |
| What if the reader has the grants herself? | Nothing is hidden from her | With the database's default, every maker would lose plans and error texts |
| Which tables? | Only those that the view recorded | A `WITH` name in another letter case first looks for a table, and the reader could supply one. `query()` is refused for the same reason |

## The rows that a view leaves out

Plans compute a condition as early as they can, so `WHERE CASE WHEN pay > 5000 THEN 1/0 ...` would tell of hidden rows. Policies
mend the scan after the optimiser. That does not carry over, since a view may hide rows by a join, a `HAVING` or a `LIMIT`.

| Option | Verdict |
|---|---|
| Always compute the view first | It is safe, but takes kernels and summaries from every dashboard. See the last rows below |
| Wrap the reader's conditions in `TRY` | It turns an error into missing rows, which is a wrong answer |
| Hide only the errors' texts | Whether a query fails still tells one bit at a time. It is done too, since a view's own cast may quote what it masks |
| Fence the view only if something that can fail could be moved | Chosen |

Ten million lines were joined to their shops by a view that keeps a quarter of them. The figures are the CPU of a query in ms,
for three alternating runs of 40, without reuse or summaries, on a busy machine.

| The reader's query | Administrator | Borrower |
|---|---|---|
| `sum(qty * price)` by shop, from a date on | 10.5, 6.5, 6.5 | 13.3, 6.5, 6.5 |
| The same with `note::int < 25`, which is fenced | 5.7, 5.5, 5.5 | 120.5, 118.7, 123.2 |
| With `date_trunc('month', day) = ...`, which is fenced too | 5.5, 4.3, 4.5 | 86.0, 86.2, 88.3 |

For that cost, `date_trunc` and casts between dates and timestamps were at first trusted. But they fail for years at the ends of the
types' range, and a second engineer found a hidden row of the year 5000000 so. They are fenced now. To win the time back, such a
condition could be rewritten as a range of the column, or a failed query could run again with its fences.

## What the first design missed

- A volatile function around each column stops conditions on their way down. But DuckDB also pulls the view's own conditions up through
  a projection, to the reader's side. So a `LIMIT` without a count stands there while the optimiser runs.
- A kept plan takes its open conditions for safe. `price <> 0.00000000000000000000000000000000001` casts the column to a decimal
  that a large hidden price overflows. A test that compares outcomes over two sets of hidden rows found it.
- A constant such as `'x'::int` fails only for the rows that reach its branch of a `CASE`. Row policies took it for safe too, and
  leaked where the policy was no plain filter. Both are mended.
- The optimiser drops what a column's bounds prove idle, with its errors. It gets no bounds of a lent table. Pruning and summaries still do.

## SET ROLE

The role becomes the principal, and carries its login, so each statement and the commit check the membership. PostgreSQL's rules
would have given the members of 0.4.0's roles three things that they lacked: a role's `ADMIN` flag, an escape from their own
restrictive policies, and a past from before they joined. All three stay closed. A write has one writer in the log, so a transaction
that has written cannot go on under another role.

## Bounds of hidden rows

A late review read a hidden salary by bisection. `SELECT k FROM mine WHERE bad::int = 1 AND EXISTS (SELECT FROM v WHERE pay > N)` failed on the reader's own bad row for just those `N` that reached
the greatest hidden value. Her safe condition, which was copied inside the fence, pruned every file, and the join was then placed otherwise. A second form needed no fence, since its
fallible expression stood above the join, under a `LIMIT`.

Our wrong guess was that only an expression which a hidden row can reach is dangerous. So is any whose rows the plan may choose. A `LIMIT` now counts as a join does, and no
condition gets through a fence, which replaces what this entry says above of copied conditions. What that costs was not timed.

We first fenced every query in which anything can fail, which is the simpler rule. But PostgreSQL's `sum` of integers is cast to `bigint`, so no sum kept its summary or skipped a file. Commit
46438881 has it.

An unfenced query still prunes by the bounds of all rows, so its time and its order of rows depend on them. Pruning as under a row policy would end that, and was not built. It is a known issue.
