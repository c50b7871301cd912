# Derived files

A design, written before the code, together with [masks](masks.md). It covers sorted copies and summaries.

## The problem

On a retail portal of 200 million rows, the mean tile spans 24 million rows to use half a million. Counted over 20,000
queries, two sort orders cut the rows read 33 times, and summaries bring that to 170. With both made by hand, 0.2.0 still
reached only 360 to 455 queries a second, because a query cost the coordinator 7.5 ms and the worker 12. The target allows
about 9 ms in all. So the design must read few rows **and add nothing to a query's fixed cost.**

## The decision

**A derived file looks like a file of its table.** It has the table's column IDs, and is scanned by the same fragment as
table files, beside them. So no plan depends on which derived files exist, and a kept plan stays valid as they come and go.
They are chosen where files are pruned, on each run.

- **A sorted copy** has some columns of its sources' rows in another order, and each row's source and position.
- **A summary** has one row for each *cell*: a combination of its keys' *classes*. Beside the keys it has *measures*, which
  are hidden columns: a count, sums and extremes of expressions. A table file or a copy offers the same hidden columns,
  computed from each row, with a count of 1.

An aggregate is rewritten once, when it is planned: `count(*)` becomes the sum of the count, `sum(qty * price)` the sum
of that measure. The plan then says what it *needs*: the columns that it uses as keys, and its measures.

[Summaries](summaries.md) says where the code differs from the next four sections.

### Classes

A key's class is one value, or many: a week's days, an hour's timestamps, a category's products. **A summary stores one
member of the class, in the table's own column.** A query may use a class if it cannot tell its members apart: they pass
its filters alike, find equally many rows in each join, and those rows agree in every column that it reads.

So joins are never matched or rewritten. Outer joins, snowflakes, views and calendars run as written, on the stored member.
A key that its dimension lacks, and NULL, are classes by themselves. The *mapping* from values to classes is an immutable
object that the summary names. The test is made against the query's own version of each dimension, and its result is kept
by the content of the columns read.

A copy that is sorted by a dimension's attribute uses such a mapping too, but only to find rows: it stores the true keys.

### Regions

A summary seldom holds everywhere. **It answers a region of its sources' rows, and the next best source answers the
rest.** That one rule covers every case:

| Case | Left to the next source |
|---|---|
| The window cuts a week | That week's days |
| A product has changed its category | Its old class |
| A source has another mask than the summary saw, or is not in this version | The cells of the rows that differ |
| A stored distinct count shares a value with other rows | That cell |
| A file is newer than the summary | All of it, since it is no source |

A region is a union of boxes over key columns, closed under the summary's classes. The scanner drops a summary's rows
inside it, and the next source's rows outside it. A region of too many boxes is widened, at worst to everything.

A sorted copy needs no region: it knows each row's source and position, so it applies the version's own masks, and drops
the rows of sources that the query does not want from it.

### Distinct counts

`count(DISTINCT x)` has two exact forms, and no third.

- **`x` is a key** of the summary. Sorted and delta-encoded, that column is a compressed bitmap for each cell, and the
  query runs unchanged. This suits customers.
- **A count for each cell,** added to the distinct count of the other rows. It holds for a cell only if none of its values
  occurs anywhere else in the version. This suits baskets. An index from each value to its cell is stored beside the summary.

### Probes

Two facts need data: in which cells two masks of a file differ, and which of a summary's cells share a value with a file.
A worker computes each once. Both are about immutable files, so a coordinator keeps them for good, and asks for them as
soon as it sees a commit. Without an answer, the summary is not used.

## Invariants

1. **Each live row of the version counts once.** For each table file, the regions given to its sources are disjoint, and
   cover it. Choosing them is a function without I/O, which a model checks.
2. **A derived file is a fact, not a state.** It names its source entries (and so their masks), its definition by column ID,
   type and absent value, its mappings and its zone. Nothing marks it stale or fresh. It serves any version, clone or
   restored table in which those hold.
3. **A definition's identity is the hash of its content,** never a name.
4. **It changes no answer and no error.** Sums are stored only for exact types, in a type that cannot overflow. A measure
   that fails on some row is not built. Floating-point sums, whose last digits already depend on the order, may be stored.
5. **Grants are checked at binding, on the table's columns.** Derived files are chosen later, and open nothing.
6. **A missing or damaged one costs only time.** They are used only under an operator that holds its rows back until the
   scan has ended, so the statement can always start again without them. The file is then dropped.
7. **Registering one makes no version,** and no commit waits for it. It is a logged command, so all coordinators share it.
   Its ID comes from a lease like any file's. It is collected once it is dropped and no pin is older than that.
8. **Its format is Parquet with SQL types,** with the checksums of a table file.

## The registry

| Term | Is | Kept in |
|---|---|---|
| Definition | A kind, the table's columns that go in, and a spec that only the kind reads | Wherever it is named, by content |
| Declaration | A name for a definition, which a user gave | The table's options, so it has transactions, grants, clones and `UNDROP` for nothing |
| Claim | That a table wants a definition, for a declaration or for the traffic | The registry |
| Part | A definition's files for some source entries, with attachments (mappings, indexes) and facts that only the kind reads | The registry |

- **A data file is a source of at most one part of a definition.** A new part drops those that it overlaps. So a planner
  needs one hash look-up for each pruned file, and two coordinators that race waste work but never count a row twice.
- **The registry has no versions.** A write that changes it is logged like a commit, with the same repeats and outcomes. A
  statement takes the newest state that its coordinator has, whatever version it reads.
- **Holding that state is the pin.** Each hold tells the oldest revision in use, and a round releases what was dropped by
  then. Pins by version would not do: a part can be dropped while no version is made.
- **A part refers to its sources' masks,** which a probe needs, but not to their data files.
- **Backups keep claims and skip parts.** A restored store builds them again.
- **A scan says how to read a file in the file's entry** (`copy_reading`, `region`). Whatever is keyed by a scan's files must
  include both.
- 0.2.0 refuses a store that has had a claim, as it does any unknown field.

## Upkeep

- The table's own files get the first sort order, by compaction: each period, about a week, is sorted by the key that most
  queries filter on. That takes no storage. Late rows go to their own period.
- A copy covers one period, or a few full files of it. A summary grows over periods until it has about a million rows,
  since each further file costs a query tens of microseconds for each column.
- A refresh writes a new file from the old one's clean cells and the region's rows. It costs what the region holds.
- Compaction keeps the rows, so a summary of all its inputs could be registered for its outputs. It is built again instead.
- [The choice](choosing-derived-files.md) goes by a sample of the queries.

## The options

| Option | Why not |
|---|---|
| Materialized views, matched against the query's joins | Matching outer joins, wrappers and calendars is where other systems answer wrongly. Each match is a plan of its own, which each load would void |
| Summaries as tables, joined to the rest by `UNION ALL` | A query with weeks, edge days, a corrected day and new rows has four fragments, each with its own joins and merge |
| Subtracting masked rows from a summary | Fails for extremes and distinct counts, so regions are needed anyway |
| Keeping the coordinators' partial aggregates in the store | They are DuckDB's states, keyed by constants and by every dimension's files. Cubes cost more than they saved for 40 s |
| A summary for each file | At 20 billion rows a file holds an hour, and its summary is 5 to 35 times less compact |
| Proving that a basket determines its store and day | Needs a proof over the whole table for each write. Disjointness is a fact about two files |

The figures here are from studies of 0.2.0 with tables made by hand. None of the options was built inside Varve.

## Where it goes

| Folder | Holds |
|---|---|
| `catalog/derived` | Definitions, and the registry of files by source |
| `sql/summary` | The rewrite into needs, the test of classes, and the choice of sources |
| `scan` | Masks and regions, as one filter on a unit's rows; measures |
| `exec/derive` | Building, refreshing and probing |
| `coordinator/upkeep` | Compaction, the traffic's needs, and the budget |
