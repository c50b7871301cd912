# Families of names

## The problem

A rebuild by renames leaves the old rows in another table. Release 0.4.0 decided which later tables had a say in that
table's past by following each name from holder to holder, and by guessing which names were published and which were only
for staging or backups. The manual needed five rules to say so.

Bugs [3516](bugs/3516-the-next-staged-table-closes-a-past.md) and [3962](bugs/3962-a-policy-misses-a-staging-names-past.md)
show that no such guess can be right. They give pairs of histories that differ only in their names, of which one must
close a past and the other should not. Each fix moved the line, and left a leak or a refusal on its other side. Seven
bugs were open: 3962, 3511, 3964, 3963, 4100, 3374 and 4252.

## Options

| Option | Outcome |
|---|---|
| Mend the guess again | Impossible, by those pairs |
| Close every version whose table has lost its name | It needs no record, but closes the past of every dbt model |
| Let users declare staging names | No tool would say it, so the default would still have to guess |
| **Treat all names alike** | Chosen. Tables that ever shared a name are one family, and all of them count |

[The manual](../docs/security.md#rebuilt-tables) has the rule. It came from a Python model without columns, collection or
checkpoints. These are the choices for what that left out.

- **Columns** match by name. A check of only the two tables that are compared is not enough: if a table between them swapped
  two columns, a grant on today's `amount` would open the version's other column. So the family notes when each column name was
  last got or lost by a rename. That also outlasts the table in which it happened.
- **Collection.** The design raised the family's `closed_before` whenever a member that counts was collected. That would break dbt. The
  protected backup is dropped one commit after the swap, so its expiry would close exactly the version of the swap, which is the one
  that `sys.history` shows. So the newest eight such members keep their last definitions, and only older ones leave a mark.
  That bounds what piled up in bug 4100.
- **Forgotten names.** Closing the past for each one would hit any table with dated staging names, in a database whose
  temporary tables use up the 10,000 names. So a name stays while a table from its time is kept, and only beyond 10,000 of those does
  forgetting close anything.
- **Grants on a schema** now come under point 2, unlike in 0.4.0. Otherwise moving today's table to a private schema would
  leave its predecessors open.
- **A grant's date** is the day on which it was given, and not that on which the user joined the role. Otherwise a late member would
  skip names that bind an early one.
- **Earlier stores** get their families from the names that they kept. That is done again at the first lease of rules 7, so replicas
  which began at different checkpoints agree, and commits may rest on families. A forgotten table that is older than all kept ones of
  its family closes nothing, and nor does a forgotten replacement. Any other closes the versions before its drop, unless it is known to have been open.
- **`DISABLE ROW LEVEL SECURITY`** was never recorded. At the upgrade, an open table counts as opened if it took its name straight
  from a protected one. That is how a dbt model looks whose backup name is left protected.

## What it costs

Thirty random histories of each kind, from `tests/support/rebuild_model.py`, ran on a cluster of each build, with about
20,000 reads for each kind. A read is due if nothing but rebuilds has happened to its table since.

| Staging and backup names | Due reads | Refused by 0.4.0 | Refused now |
|---|---|---|---|
| Each table has its own | 2,969 | 4 (0.1%) | 35 (1.2%) |
| Two tables share them | 3,266 | 224 (6.9%) | 550 (16.8%) |

The model had predicted 0.8% and 16%. Neither build leaked in that sample, so it does not show the gain. The tests of bugs 3962, 3511
and 3964 do, and they are no longer expected to fail. The random models have lost their excuses for leaks, and that of grants now expects exact answers.

Sixteen of the existing tests' cases that used to be answered or committed are now refused. Twelve share a staging or backup name or grant while staging, three
undo a swap with a protected table, and one renames a policy's column.

After 2,000 rebuilds of one protected table, a bound user's reads took these times in milliseconds. Each is the range of five on one
connection, on a busy machine.

| Read | 0.4.0 | First try | Now |
|---|---|---|---|
| The version before the last rebuild | 1-4 | 30-42 | 2-6 |
| The first version | 8-15 | 36-44 | 35-45 |
| `sys.history` | 56-67 | 60-80 | 67-80 |

The first try, 02f2db95, examined every member for any version. Now it stops at those that were dropped before the version. The oldest version
stays slower, because it really depends on 2,000 sets of policies.

## Lines

`successions`, `places`, `earlier_successions` and `successors` went, with 806 lines. The estimate for their replacement was 200, which was
wrong: it fits only the rule itself.

| What came | Lines |
|---|---|
| The rule, `access/family_rule` | 238 |
| The record, with collection and checkpoints, `tables/families` and `tables/family` | 372 |
| `tables/reused_names`, which was part of `successions` | 82 |
| Families for earlier stores, `replay/first_families` | 169 |

The guess at spare names moved from `protected_names` to `replay/spare_names` (68 lines), where only old logs reach it. So the code is no
shorter. What went is the guessing: the manual's five rules became two.

## The limits in a replay

Expired tables now leave the catalog at other times than in 0.4.0, where they counted towards two limits. A replay that this could
change stops instead: see [the trial of these rules](trying-the-new-rights.md).
