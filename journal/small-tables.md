# Small tables on the coordinator

## The problem

On the retail portal, pruning through the calendar cost a fragment in nearly every query, and a wide view ran all seven
joins. One changed row of a dimension voided every result and partial aggregate that had joined it. Sorted copies and
summaries could not be chosen at all for `supplier_name = ...`, since only workers knew which products that meant.

## The decision

The coordinator fetches the needed columns of a small table once, and hashes their rows in any order. That one object
proves a key unique, gives key sets, and names the table in what is kept. A key set is an ordinary filter of the scan,
so pruning, copies, summaries and workers needed no second interface.

| Option | Verdict |
|---|---|
| Prove that each fact finds exactly one row, file by file | Not built. An inner join on a unique key equals a filter by its keys, so only the small table needs a proof |
| Send keys as an `IN` list | Not built. A department has thousands, each a `Value` to copy, serialise and hash |
| Name columns by their chunks' checksums | Not built. An update moves its row, which changes every column's bytes |
| Drop every join that only filters | Tried; see below. Make `IsCheaperThanJoin` return true to repeat it |

## Figures

CPU in ms a query, coordinator / worker, as the range of three runs in turns. 10 million lines, one client, kept plans,
no derived files, three cores of a busy machine. Reuse is off but for the last table.

| Added in turn | One store's month through the wide view | 300 tiles of the mix |
|---|--:|--:|
| Neither | 0.96-1.14 / 1.42-1.70 | 1.27-1.70 / 3.8-4.6 |
| Unused joins dropped | 0.92-1.10 / 1.36-1.60 | 1.43-1.73 / 3.9-4.2 |
| Key sets beside their joins | 1.08-1.42 / 1.48-1.74 | 1.47-1.77 / 4.1-4.5 |
| Filtering joins dropped | 0.84-0.94 / 1.20-1.28 | 1.27-1.70 / 3.9-4.5 |

**The guess of 34 to 50% was wrong at this size:** on the mix, no step shows above the noise by itself. The table has
so few files that the calendar's fragment may never have been sent. The gain through derived files was not measured apart.

The same tiles cost 1.37-1.47 / 4.1-4.2 through the wide view, and 1.47-1.60 / 4.0-4.3 with only their joins. A store
by name costs 0.90-1.02 / 0.70-0.76, and by ID 0.74-1.04 / 0.56-0.74. In one profile of the wide view, key sets took
about 0.1 ms a query, half of it to find the held rows by their files.

| A year of, on the worker | The join stays | Always dropped |
|---|--:|--:|
| One supplier | 1.2-1.6 | 5.0-5.9 |
| One department | 6.3-6.8 | 8.0-8.6 |

Dropping always had looked 10% better on the mix. But a worker orders its cached rows by the attribute that a join
filters on, and a bare set of scattered keys cannot use that. So such a join stays.

| The 300 tiles again, after updates of unread columns of two dimensions | |
|---|--:|
| Kept by files | 3.2-3.9 / 2.0-2.2 |
| Kept by content | 0.5-0.9 / 0.03-0.27 |

## Tests

Thirteen faults were planted, each leaving one input out of a key or skipping a kept plan's proof.
`test_random_small_tables.py` caught eleven at first, and all once it repeated some counts after every write.

## Open

- Text keys make no key set, and still prune by a fragment.
- A result depends on the whole content of the columns read, even if a write leaves its key set as it was.
- A load that moves a column's rounded bounds still voids results, about once in each eighth of the column's span.
