# Settling: from a load to full speed

## The problem

After a load of 200 million lines, on 12 cores under traffic and writes, `retail` answered 58, 35, 39, 28, 59, 204, 485, 457, 617 and 604
queries a second in its first ten minutes. `marketplace` had not settled by then. The goal is half of the final rate in the third
minute, and 90% in the sixth.

Unless a figure says otherwise, it is from a single run on 30 million lines and three cores, with eight workers and a closed loop. The
host's load was 100 to 150 on 32 cores. So CPU times are high by an unknown factor, and only large differences count.

## The roofline

Two minutes of 12 cores are 1,440 core-seconds, and queries take about half. So what matters most must cost about 700.

| For 200 million lines, core-seconds | Before | Now, scaled up | Limit |
|---|--:|--:|--:|
| Sort: µs a row, times how often a row is written | 3.5 × 1.93: 1,350 | 1.4 × 1.21: 340 | 0.3 × 1: 60 |
| A copy of 15 columns | 330 | 160 | 25 |
| Where counted values span keys | Up to 90 for each new key | 6 to 9 for each round of builds | 2 |
| A summary | 10, and 2.5 to 4.5 µs a cell | The same | 2, and 0.3 µs a cell |

The limits assume 7 ns to decode, move and encode a value, and 10 ns to group a cached row.

## The causes, and what each change gained

| Cause | Change | Gain by itself |
|---|---|---|
| Writing Parquet | [An encoder of our own](own-parquet-encoder.md) | A sort from 6.5 to 4.1 µs a row |
| The sort moved each value eight times | It goes by columns | A copy from 1.08 to 0.79 µs a row, and a sort from 4.1 to 3.8 |
| The table was written twice | Late rows stay in shared files during a sort | From 1.93 writes of a row to 1.21 |
| A sort of rows in no order never ended | Its record of origins waits in the store | It ends |
| The search for spreads made a group of each basket | A sample, and then a count | From 14 and 5 s to 1.3 and 0.9 s |
| Builds waited for each other | See below | Not measured apart |

### The sort by columns

The sort by rows makes sorted runs, packs them, reads ranges of them back and sorts those again. It needs nothing in advance, and loads
still use it. But a rewrite knows its number of rows. So `ColumnSorter` packs each column into a scratch file, finds every row's place from
the keys alone, and then moves one column at a time straight to its places. It needs 12 bytes a row and one column's window. Nested
columns, float keys and over about 20 million rows still go by rows.

I expected 0.5 µs a row, and got 1.4 for one pass. **It gained far less CPU than I had reckoned,** and the sort's figure above is
within the noise. The profile is flat: 29% for packing and moving, 22% in the kernel, 22% for encoding and 8% for decoding. Moving flags
eight at a time took a tenth off.

Its larger gain was not planned. The sort by rows held whole decoded row groups, so a worker of 1.5 GB cut them at 19 MB. Sorted files of
`retail` had row groups of 48,000 rows, and those of `marketplace` 61,000. They now have 122,880. What that spares queries was not measured.

### Late rows

A narrow table with the retail portal's 200 million dates showed the second pass. Each of 16 steps leaves some late rows of the weeks
before it. Together they were 1.1 million, which was enough to make them join their periods. Each period then had a small file that
overlapped its others, and was rewritten for half a percent of its rows.

My first rule let late rows join only if they were a 64th of the periods that they span (commit a0e6e4c1). But a steady 1% of late rows
would then pile up for good. Now they do not join while large files are being rewritten. In the planner's model, eight workers went from 1.49
writes of a row to 1.16. The remaining fifth is the weeks that two steps share. `OPTIMIZE` must leave one run, and still takes 1.9.

An integer such as 20260518 had another second pass, since its gaps made periods months long. Such keys are now sized by their days.

### The sort that never ended

A sort catches up with users' changes by a record of where each row came from. That went to the coordinator in the worker's reply, and was
dropped above 19 MB. `retail` moves whole baskets, so its record is small. `marketplace` moves single rows, at 4 or 5 bytes each, so a
step of 12 million rows had no record. It then lost against any correction, silently, and began again every 35 s. No copy was built
meanwhile. I found this by reading the code after the log had shown those restarts.

The record now goes to the store in parts of 4 MB, which the coordinator reads only after a conflict. The log names each large merge, and
says whether it has lost.

### Spreads

A distinct count adds up only over keys in which no value's rows differ. The search for those grouped by basket, with three aggregates for
each key, at 470 ns a row. That was 25 times the summary's own cells, and it ran again for each new key.

A sample of a million rows now finds the keys that differ everywhere. That includes a flag that is rare but occurs in most weeks, which used
to be searched in full. For the other keys, the distinct count of a slice is compared with the sum of its counts by all of them. Those are
equal exactly if no value spans a key, so only a slice with a difference is searched. Texts and UUIDs still get the full search, since counting them is dear too.

### Waiting

- The order was committed only after the soundings. It now comes first.
- Summaries were built one at a time. Now three are, the largest gain first, and they share one search for spreads.
- A copy built one part alone, on one worker, before all others. Now all begin together, but none from files that a merge is about to replace.
- Copies and merges that were not hurried ran at a tenth of a query's priority, which a closed loop never leaves free. Those of a chosen
  layout now run at the queries' priority, and minor ones are rationed before they begin.
- A gain under 20% was minor, though it repays its build in about a minute. The bound is now 8%.
- A summary that the choice had dropped was built to its end. That was 42 of 93 CPU-seconds in one run. It now stops at its next piece.
- Pieces with few cells gave small files, which the next steps wrote again. They are now joined.

## Together

`retail`, in queries a second over ten seconds. The second row also has all other changes of that time, above all a new choice and cheaper steps.

| Seconds after the load | 10 | 40 | 70 | 100 | 125 | 135 | 145 | 195 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| e42b18f6 | 55 | 15 | 53 | 53 | 37 | 50 | 50 | 106 |
| c01b1240 | 73 | 54 | 111 | 68 | 90 | 330 | 492 | |

The first was still building at its end, and the second had built everything by 134 s.

## Not built

- **One scan for all summaries, and coarse ones from fine ones.** I began with that plan, and the log spoke against it. Scanning costs a small summary
  15 to 50 ns a row, and a dear one is dear for its cells. The choice also takes about ten summaries now, where it took 25.
- **Cheaper cells,** which is the next step. A large piece is shuffled three times: to merge its groups, to sample them, and by ranges of the
  sort key. Routing the first shuffle by ranges would spare about a third. Building each piece on one worker might spare three quarters.
- **Builds in ranges, newest first.** A summary still serves only once it is whole.
- In one run of `marketplace`, a chosen copy was not begun for a minute. A starved merge was the likely cause, and it did not recur, but that was not proved.

## Open: small workers

In one run of `retail` with workers of 625 MB, four builds or steps of summaries failed for lack of memory, and two of those summaries did not serve
two minutes later. A second run with the same memory and pace of writes had no such failure, and all twelve summaries served after 133 s.
The cause is not known. A suspect is that `MemoryShares` gives writes 384 MB whatever else it has promised, which is too much below about 1.5 GB,
and that a sort by columns really uses five eighths of it while three summaries are being built.

That second run also shows the next wait. The sort ended 42 s after the load, but the first choice came only 18 s later, and the next weighing took 25 s.
