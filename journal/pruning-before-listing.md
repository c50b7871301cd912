# Pruning before listing

At 8 million files, `LIMIT 10` took 4.5 s to plan and a month through a calendar 3 to 5 s, since each scan first listed
its files. `year(day) = 2000` pruned nothing, and 300 stores took over 40 s.

A scan now starts with only its conditions. Shortcuts ask the index for counts, which its nodes keep. A scan of over
100,000 files is listed when its stage starts, so a scalar subquery can prune it first.

`python -m bench scale catalog` prints these: `EXPLAIN` over 8,002,000 files, medians of five in ms. They are from two
runs with one coordinator, two replicas and no other queries, on a busy machine.

| Statement | First run | Second |
|---|--:|--:|
| A month through a calendar | 10 | 17 |
| The same by its dates | 10 | 16 |
| `LIMIT 10` | 0.5 | 1.1 |
| `count(*)` | 0.5 | 0.8 |
| `year(day) = 2000` | 1.1 | 2.1 |
| 300 stores | 1,543 | 892 |

In the first run, each file searched the sorted list by halves. In the second it first tried its neighbour's place.
`EXPLAIN` only counts a scan of over 100,000 files; running it lists them too. `day = (SELECT min(day) ...)` ran in
34 and 129 ms, against 8 s.

## Expressions

| Option | Verdict |
|---|---|
| An inverse for each function | Not built: each needs its own rounding, and they must compose |
| Evaluate the condition for every value | Chosen for dates and their integer keys. It needs no list of functions, and also prunes `month(day) = 3` |
| Search for where the condition turns | Chosen for the rest. It needs only a list of rising functions. A zone's clocks may go back a day, which is the slack |
