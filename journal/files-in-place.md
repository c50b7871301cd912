# Querying files in place

**Problem.** A team with a lake had to create a table and load it before it could look at a file. The aim was `read_parquet`,
`read_csv` and `iceberg_scan` on the workers, with the rows and the rights of `COPY`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| DuckDB's own functions, over a file system for the store | They read values otherwise than `COPY` does, as in CSV, old calendars and time zones, and know nothing of unfinished exports or Iceberg's deletes |
| Load into files that are never committed, and scan those | Every query would write a copy to the store, which `VACUUM` would have to know of |
| A table scan without a table, as `table_changes` has | About 80 source files look into table scans, and some take their row counts for exact or keep results by their files' IDs. Each would have had to opt out |
| A leaf of its own, which reads with the loader | Chosen |

The planner already treats a table function that it does not know as unstable and unrepeatable. So no result, plan, partial
aggregate or summary is kept, and none of those mechanisms was changed. The placer only had to learn that this leaf drives a
fragment. Each unit carries its objects with their ETags, so the ledger, stealing and retries work as for a table.

A changed object gives `55000`, and not the `58030` of `COPY`. The scheduler takes that class for a worker's own fault, and
would have made every worker a suspect.

## What it costs

These are for 16 million rows of 20 columns, in four Parquet objects of 35 MB. The cluster had two workers of two threads and
the stand-in store, on a host that was busy with other work, so the times are rough.

| Statement | Seconds |
|---|---|
| A sum by 1,000 groups, in place | 0.51, 0.53, 0.50 |
| `COPY` of the objects into a table | 2.68 |
| The same sum over that table | 0.40 at first, then 0.06 and 0.11 |

So a load repays itself by about the sixth query. A worker that was killed during a scan cost only time.

## What is left

The loader reads whole local files, so a query fetches every object whole and skips none. Ranged reads of Parquet would need
every reader in `load/sources` to go through one file interface. Finding the columns of all objects would mean fetching them
all twice, so a large location is judged by its first and last object. The first version did that for CSV too, and would have read a
later object's `007` as 7. It now refuses, with the columns to state.
