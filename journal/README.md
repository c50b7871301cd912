# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries are not
updated when the code moves on, so [the manual](../README.md#docs) says how Varve works today. [bugs/](bugs/) has one
file for each bug, under the number that tests and the known issues use.

## Start here

- [One design for the files: groups, states and steps](files-and-states.md)
- [The benchmark of record, and release 0.4.0 on it](benchmark-of-record.md)
- [Runs at full size on the way to 0.5.0](full-size-runs.md)
- [The goals of 0.5.0 beside the figures reached](goals-and-figures.md)
- [What was kept of the work that followed 0.5.0](what-followed-0.5.0.md)
- [A CI that fails only for bugs](steady-ci.md)

## The fixes after 0.5.0

- [Who may be served by a derived file](derived-rights.md)
- [Short cuts with names](short-cuts.md)
- [Steps that are checked](checked-steps.md)
- [The conflicts of a publication](conflicts-of-a-publication.md)
- [Control statements](control-statements.md)
- [The query history gets an index, and follows the rules of table files](query-history-index.md)
- [Numbers that a decimal cannot hold](numbers-beyond-decimals.md)
- [The caveats of the manual](caveats-of-the-manual.md)

## Figures and workloads

- [The baseline](baseline.md)
- [The headline figures against their targets](headline.md)
- [The figures of 0.1.0](figures-of-0.1.0.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [Figures of 0.3.0](figures-of-0.3.0.md)
- [The dashboards of 0.1.0](dashboards-of-0.1.0.md)
- [What the fixes of 0.2.0 cost](cost-of-the-fixes.md)
- [What the fixes after 0.3.0 cost](cost-of-the-fixes-after-0.3.0.md)
- [Timing everything besides dashboards](features.md)
- [The retail portal, the workload of record](retail-workload.md)
- [The retail workload without source files](retail-without-files.md)
- [The retail portal with derived files](retail-with-derived-files.md)
- [A second portal, written apart from the engine](marketplace-workload.md)
- [Does the speed carry over to a second schema?](second-schema.md)
- [Filters, expressions and look-ups of unseen queries](unseen-queries.md)

## Many hosts

- [Measuring on separate hosts](separate-hosts.md)
- [From 145 to nearly 300 queries a second on 32 hosts](three-hundred-a-second.md)
- [Two billion retail lines on separate hosts](two-billion-lines.md)
- [Two billion retail lines, a second time](two-billion-lines-again.md)
- [Two billion retail lines on defaults](two-billion-on-defaults.md)
- [Twenty billion retail lines](twenty-billion-lines.md)
- [Pulling from busy peers](pulling-from-busy-peers.md)
- [Faults on real hosts](faults-on-real-hosts.md)
- [Matching thieves on 512 workers](many-workers.md)
- [Making the catalog hold 8 million files](large-catalog.md)

## The log, the catalog and the store

- [The metadata log](metadata-log.md)
- [Reads without the store have a lease](read-lease.md)
- [Retention and pins in the catalog](retention-and-pins.md)
- [The file index](file-index.md)
- [Rewrites, restores and clones in the catalog](repairs.md)
- [A repeat is never executed](repeats.md)
- [READ COMMITTED](read-committed.md)
- [Views that keep their tables](tied-views.md)
- [Timeouts, hedges and errors in the S3 client](store-client.md)
- [The stand-in store](stand-in-store.md)
- [Securing and reopening links](link-security.md)
- [Who is in the cluster](membership.md)
- [A time in doubt is refused](times-in-doubt.md)
- [Only the store's own word means full](the-stores-own-word.md)
- [A changed clone may not replace its changed source](published-clones.md)

## Rights

- [Where grants are checked](grants.md)
- [Grants against the past](grants-over-time.md)
- [Row policies](row-policies.md)
- [Defaults, roles, temporary tables and the history of queries](defaults-roles-and-temporary-tables.md)
- [PostgreSQL's privileges give no more here](privileges-of-postgres.md)
- [Grants on the store's folders](grants-on-folders.md)
- [Families of names](families-of-names.md)
- [Erasing rows with `VACUUM`](erasing.md)
- [Trying the new rights and VACUUM](trying-the-new-rights.md)
- [Where the query history is kept](query-history.md)

## Loading and changing rows

- [The loader](loader.md)
- [A sort by columns for loads](load-sort.md)
- [A load never changes a value: what the first check missed](load-values.md)
- [Loads that run every minute](loads-every-minute.md)
- [Loads on the workers](loads-on-workers.md)
- [Bulk loads and many small ones](bulk-loads.md)
- [One file for a run of INSERT statements](batched-inserts.md)
- [COPY's formats, and files as people save them](copy-formats.md)
- [One rule for CSV's stray quotes](csv-quotes.md)
- [Iceberg in and out, and partitioned exports](iceberg.md)
- [Exports, what tools send, and S3 as it is commonly run](exports-and-tools.md)
- [The format of table files](file-format.md)
- [An encoder of our own for table files](own-parquet-encoder.md)
- [Changing rows in immutable files](row-changes.md)
- [Conflicts by rows, where bounds leave doubt](conflicts-by-rows.md)
- [A change is pruned by its join's keys](keys-of-a-change.md)
- [Masks](masks.md)
- [Tags, publishing a clone, and comparing versions](tags-and-publishing.md)
- [`ONLY_NEW` refuses lapsed objects, and guesses nothing](lapsed-objects.md)

## Sort orders, sorted copies and summaries

- [The table's own order](periods.md)
- [Derived files](derived-files.md)
- [Sorted copies](sorted-copies.md)
- [Summaries](summaries.md)
- [Summaries at a hundred times the rows](summaries-at-scale.md)
- [Summaries for other spellings](spellings.md)
- [Cubes, and what reuse can give on real traffic](cubes.md)
- [Choosing and building derived files](choosing-derived-files.md)
- [The pace and quality of the choice](pace-of-the-choice.md)
- [Sampling queries by their work](sampling-by-work.md)
- [Choosing derived files by one price](choice-by-price.md)
- [Copies with several keys, and more distinct counts](copies-with-several-keys.md)
- [Fewer copies, and a choice that rests](choice-at-rest.md)
- [Sorting in pieces, without rounds](sorting-in-pieces.md)
- [Settling: from a load to full speed](settling.md)
- [Building first, and without rounds](building-first.md)
- [Summaries as states: what was built](summaries-as-states.md)
- [Sets in summaries, and cheaper proofs](sets-in-summaries.md)
- [Trying the states](trying-the-states.md)
- [Small steps: writes that cost what they change](small-steps.md)
- [Steps at full size](steps-at-full-size.md)
- [Summaries that catch up](catching-up.md)

## Planning and reuse

- [The SQL kernel: DuckDB, behind our own catalog](sql-kernel.md)
- [Splitting a plan between workers and the coordinator](splitting.md)
- [Planning shuffles](planning-shuffles.md)
- [Pruning before listing](pruning-before-listing.md)
- [Small tables on the coordinator](small-tables.md)
- [Plans kept by shape](kept-plans.md)
- [Plans of any shape](plans-of-any-shape.md)
- [Reuse across versions](reuse.md)
- [Keys that cannot forget an input](reuse-keys.md)
- [Reuse that cost more than it saved](skimmed-scans.md)
- [Partial aggregates](partial-aggregates.md)
- [What a query costs the coordinator](cost-of-a-query.md)
- [The coordinator's roofline](coordinator-roofline.md)
- [Wake-ups and misses: a short query's fixed cost](wake-ups-and-misses.md)
- [The fixed cost of a query](fixed-cost.md)
- [The SQL that BI tools write](sql-of-tools.md)
- [Filters carried across a join of two large tables](agreements.md)
- [UUIDs and texts as keys](uuid-keys.md)
- [The `tools` portal at full size](tools-at-full-size.md)
- [The dearest shapes of `tools`](dearest-of-tools.md)

## Running a query on the workers

- [Reading table files](scanner.md)
- [The scan-ready form of columns](scan-ready-columns.md)
- [Fused kernels](fused-kernels.md)
- [Numbering groups](group-numbers.md)
- [Many groups, and what they send](many-groups.md)
- [Exact distinct counts on many workers](distinct-sets.md)
- [Joined tables without cliffs](joined-tables.md)
- [Running fragments, and sharing join tables](shared-builds.md)
- [Tallies and whole scans](whole-scans.md)
- [Joins, windows, sorts and exports for analysts](flat-operators.md)
- [Running shuffles](shuffle-runtime.md)
- [Spares of shuffled rows](spares-of-shuffles.md)
- [TPC-H on eight workers, sorted keys, and exports](analysts-on-many-workers.md)
- [What a tile costs its worker](cost-of-a-tile.md)
- [Where a worker's time goes](cost-of-a-worker.md)
- [An allocator without one lock, which still counts](allocator.md)
- [Sets for many groups, and plans that survive their estimates](sets-for-many-groups.md)
- [The profile of `marketplace` at 200 million lines](profile-of-the-marketplace.md)
- [A top-N over many groups sends only its leaders](leaders-first.md)
- [What the portals' ad hoc queries spend, and some analysts' queries](ad-hoc-queries.md)
- [Rows on the workers: tiny sets, key filters, tables that grow, and huge pages](rows-on-workers.md)
- [A write was charged for all the rows that it had handed over](rows-handed-over.md)

## Placement, scheduling and overload

- [Placement: rendezvous hashing of whole files, evened out by stealing](placement.md)
- [Evening out load with copies of hot files](copies-by-load.md)
- [The scan ledger, stealing and hedging](scan-ledger.md)
- [Scans are issued as they go](scans-as-they-go.md)
- [Stealing only where it pays](stealing-that-pays.md)
- [Errors of one host, and a paused holder of a broadcast](sick-workers.md)
- [Admission and fairness](admission.md)
- [Dashboards beside a stream of runaways](pacing.md)
- [Keeping one statement from the others](neighbours.md)
- [Statements that stay within memory and time](bounded-statements.md)
- [Autoscaling](autoscaling.md)
- [Threads for client connections](connection-threads.md)
- [Control messages never wait behind data](control-before-data.md)
- [Idle cores beside waiting queries](idle-cores.md)
- [The lock of a worker's queue](the-queue-lock.md)
- [Placement groups: a tile asks one worker](placement-groups.md)
- [Overload: a fair queue for threads, and a short one at the warehouse](overload.md)
- [Holding a rate: sessions, bursts and copies of groups](holding-a-rate.md)

## The workers' caches

- [What the cache evicts](cache-eviction.md)
- [How a warm chunk is read](cache-read-path.md)
- [The disk as the main tier](disk-as-main-tier.md)
- [Reading parts from the disk, and a disk that is too small](disk-parts.md)
- [More hot data than memory](disk-reads.md)
- [Sorting cached row groups by what queries filter on](row-order.md)
- [Serving filters that come through a join](joined-order.md)
- [The cache's order of rows, on a table that has its own](reordering-sorted-tables.md)
- [Cold starts, and size 0](cold-starts.md)
- [Keeping caches warm through a resize](handover.md)
- [One routine warms a worker](warming.md)
- [Growth under load, and losses with full caches](growth-and-loss.md)

## PostgreSQL's SQL and protocol

- [Two dialects over one engine](dialects.md)
- [A pg_catalog that drivers can query](pg-catalog.md)
- [Parameters are typed in one pass](parameter-types.md)
- [Errors at Parse and Bind](errors-at-parse-and-bind.md)
- [PostgreSQL's functions, and jsonb](postgres-functions.md)
- [Numbers in PostgreSQL's dialect](postgres-numbers.md)
- [PostgreSQL's last digits](postgres-last-digits.md)
- [Values for PostgreSQL clients](postgres-values.md)
- [Places that differ from row to row](row-places.md)
- [Statements that tools send in passing](statements-of-tools.md)
- [Rare spellings get PostgreSQL's answer or a refusal](rare-spellings.md)

## DuckDB's faults

- [Mending DuckDB: patches and a full build](mending-duckdb.md)
- [DuckDB's later fixes](later-duckdb.md)
- [DuckDB under AddressSanitizer](duckdb-under-a-sanitizer.md)
- [Numbers that went through doubles, and rewrites of random()](wrong-numbers.md)
- [Wrong plans](wrong-plans.md)
- [Wrong times and spellings](wrong-times-and-spellings.md)
- [Numbers that wrap, and values that compare differently in different places](wrong-values.md)
- [Wrong answers of ASOF joins, windows, patterns and PIVOT](wrong-windows.md)

## Testing

- [The simulator](simulator.md)
- [A simulator with finite cores, links, disks and caches](load-simulator.md)
- [The fault harness](fault-harness.md)
- [An independent check of the promises](independent-check.md)
- [Tags, publishing, steps and the history under faults](auditors-under-faults.md)
- [A review of the fault tests](review-of-the-fault-tests.md)
- [A fault test began its second fault too early](two-faults-in-a-row.md)
- [Random queries against plain DuckDB](differential-testing.md)
- [Oracles that do not share DuckDB's faults](oracles.md)
- [Fuzzing, transaction size and what the grants missed](fuzzing-and-limits.md)
- [Random tests and the retail run on defaults](random-tests-on-defaults.md)
- [`UNDROP` in the model of random writes](undrop-in-the-model.md)
- [Running the checks side by side](overlapping-checks.md)
- [The promises of 0.2.0 that the shorter manual had lost](promises-restored.md)
- [An independent try of the fixes of bugs 2001 to 2033 and 2095 to 2117](try-of-plans-writes-and-engine.md)
- [Leads that were left after 0.3.0](leads-after-0.3.0.md)
- [CI in stages and lanes](ci-in-lanes.md)
- [Trying the rules that fail closed](trying-the-rules-that-fail-closed.md)
- [The promises under faults, after summaries became states](promises-under-faults-in-0.5.0.md)
