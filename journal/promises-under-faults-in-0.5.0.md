# The promises under faults, after summaries became states

A model that wrote none of the code ran both fault harnesses, and aimed faults at writes that were preparing their summaries. No
answer was wrong and no commit was lost. One promise was broken: files of summaries were never collected. The runs shared 8 cores of
a machine whose load was between 100 and 180, so they say nothing of speed.

## The runs

Each ran once before the fix of that fault (bee44f82), and once after it (5bfa10f6). No test was changed.

| Run | Before the fix | After the fix: faults | Operations | Served by a summary | Breaches |
|---|---|--:|--:|--:|---|
| `harmless-1` | 1 file left over | 12 | 3,429 | 95 | None |
| `disruptive-2` | Passed | 16 | 3,542 | 21 | None |
| `chosen-3` | 2 files left over | 14 | 7,193 | 139 declared, 266 chosen | None |
| The independent check | 3 files left over | 9 | 1,287 | 96 | None |
| The same with `--plain` | Passed | 10 | 1,394 | 0 | None |
| The same with long faults, backups and overload | 3 files left over | 9 | 5,319 | 54 | None |
| Aimed faults | Passed | 12 | 721 | Not counted | None |

The files were those of a state that a later one had overtaken, as [that entry](summaries-as-states.md#what-went-wrong) says.
`test_earlier_states.py` fails without the fix after a load, a moved member and a swapped dimension.

A later fix (02eb5903) keeps the state that a clone has yet to start from. With it, five of the runs were made again, and passed.
The long one and `--plain` were not.

## Faults while a write prepares its states

Both harnesses meet this only by chance, so a scratch script aimed at it, at bee44f82. It had two coordinators, three workers,
600,000 rows and two summaries, one of them with a look-up. Each transaction updated and deleted rows, and two in three also loaded
rows or moved a member. Its `COMMIT`, which prepares the states, took about 1 s. The fault came at a random moment of that time.

| Fault | Commits | Struck during `COMMIT` | Outcome |
|---|--:|--:|---|
| None | 12 | | All brought both states |
| The coordinator is killed | 21 | 21 | None had committed. Each repeat on the other coordinator committed once |
| The coordinator pauses for 2 s | 10 | 9 | All committed, and brought both states |
| A worker is killed, or pauses for 2 s | 22 | 22 | The same |
| All workers are killed | 11 | 10 | The same |

Readers on both coordinators got 4,385 answers, and `EXPLAIN` named a summary for each. Every answer equalled both the one with
`derived_files = off` in the same transaction, and a model's at that version. So did the model and 152 reads of the past. No commit took
over 3.2 s.

## The promises

| Promise | Source | Checked by | Held |
|---|---|---|---|
| A query gives exactly one version's result, and rescans a lost worker's files once | Brief, guarantee 1 | All records | Yes |
| An acknowledged write survives, and later queries see it | Brief, guarantee 2 | All records | Yes |
| No client sees versions go back | Brief, guarantee 3 | All records | Yes |
| The past is readable within retention and refused after it, while collection goes on | Brief, guarantee 4 | Both harnesses | Yes |
| Overload and lost workers cost only time | Brief, guarantee 5 | Lost workers in all records, overload in the long run | Yes |
| No disk but the store's matters | Guarantees | Empty, old and damaged disks in both harnesses | Yes |
| The store comes to hold only live files | Testing | Both harnesses | Only after the fix |
| A summary never changes an answer | Summaries | Both harnesses, and the script | Yes |
| A write is all or nothing, and never fails for a summary's sake | Summaries | The script | Yes |
| Queries read the new cells from the write's version on | Summaries | The script | Yes |

These records do not check the following:

- That a change waits at most 15 s, or half its `statement_timeout`. No fault of the script outlasted that limit.
- A coordinator that is killed between logging a write with states and answering it. None of the 21 kills fell there.
- That a resize moves only its share of the cached files, `--take-over`, clocks that jump, and the store's loss of power.
