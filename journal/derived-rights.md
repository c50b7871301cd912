# Who may be served by a derived file

## The problem

Upkeep builds sorted copies and summaries from all rows, and both can look up other tables. A copy's order and a summary's
size so tell of values that their reader may not read. Testers recovered exact salaries that way (bugs 7028 to 7031).

## The options

| Option | Why not, or why |
|---|---|
| Check more at the declaration | Rights change later, clones inherit definitions, and chosen copies have no declarer |
| Build with the declarer's rights | Equal definitions share their files, and a reader is not the declarer. It would not have closed bug 7031 |
| Judge each reader at each use | Chosen. `DerivedRights` is asked by `DerivedUse::SetsFor`, by `sys.derived` and by kept results |

A reader needs every looked-up column today, with no policy that binds her. Builds keep all rights, but read only the files of
tables. The texts of users, which are materialized views and sampled queries, are bound as their authors through
`ContextOfUpkeep`. Its only other caller is `BuildTools::Context`, for the queries that upkeep writes itself.

Judging by today's names was the first plan, and was not enough in two places:

- **A copy keeps its order when a name passes on.** An owner who replaces `staff` by a table without salaries, and then grants it,
  would give away their ranks. So each part records the columns that it read, and the version. A reader needs that very column,
  today or at that version. Once the version has expired nobody can tell, so the part is built again if there is any ordinary
  user. The parts of 0.5.0 have no record, and count as expired.
- **Kept results are shared between users,** with the order that a copy gave them (bug 7300).

## What it costs

These are medians in ms of one query that sums the facts by a dimension's column, on one worker and four cores of a busy machine.
The old and new programs ran alternately three times, and each cell has the range of those runs.

| Reader | Rows | 0.5.0 | Now |
|---|---|---|---|
| Ordinary, from a kept result | 20 million | 0.5 to 0.6 | 0.5 |
| Ordinary, from the summary | 1 million | 2.4 to 2.7 | 2.3 to 2.7 |
| | 20 million | 2.2 to 3.0 | 2.9 to 4.2 |
| Bound by a policy on the dimension | 1 million | 2.6 to 3.9 | 6.2 to 7.7 |
| | 20 million | 2.8 to 3.8 | 30 to 44 |
| The same, with a summary by the facts' own key | 20 million | 2.5 to 3.5 | 2.8 to 3.7 |

So a user whom a policy binds on a dimension reads rows, and her cost grows with the table, unless there is a summary by the key
itself. A policy on the facts alone costs nothing new. The chooser does not yet know this, and may still choose a summary with a
look-up for her queries. Asking for the whole key under a policy would mend that. It was not tried, since the same code says in
which keys a group's rows agree, where a finer key would give wrong answers.

A copy whose dimension is replaced regularly, as by dbt, is now built again once in each retention of that dimension. Ordinary
users read rows until then. A part whose mapping has not changed could be given a new record instead, which was not built.

## Two older leaks, judged again

- **A policy that computes a schema's name** means whichever schema has that name (bugs 3513 and 3815). The condition asks just
  that, and PostgreSQL answers alike. No name could be recorded when the policy is made, so there is nothing to fix.
- **A bound user's time and order of joins** depend on how many rows her query reads (bug 2044). Hiding that would need every query
  to take as long as the worst. She sees no estimate, and no value. It stays as docs/security.md says.
