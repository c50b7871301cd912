# A review of the fault tests

## Changes since 6ad3da6, checked by another developer, a model

| Test | Verdict |
|---|---|
| `test_bounded_statements`, timeouts | **Loosened, and restored.** Waiting for quiet let work on one thread go on for up to 1.9 s. It now gets a second of CPU after the error |
| `test_cut_between_workers` | **Narrowed, and widened again.** It had turned stealing off. With it, the first query took 0.9 s and the *second* 10 s, in 4 of 4 runs, so the old assertion failed. A new test lets at most one of eight meet the cut |
| `no_majority` in `bench/faults` | As strict; the old one began a fault before the last had ended |
| `UNDROP` in the model of random writes | As strict; the old model ignored retention |
| `test_reuse`, `test_failure_cases`, `test_shuffles`, `test_interrupted_queries` | As strict: the same assertions, with the fault aimed otherwise |
| `test_tpc_under_faults` | Stricter: it checks the order, and adds an aimed kill to the random ones |
| `test_neighbours` | Stricter: 6ad3da6 ignored failed writes, and now only bug 228 is expected. Dashboards' errors are still only printed |
| `tests/promises`, `tests/sim` | Stricter, or moved with the code |

The manual's sentence on rolling restarts had come to allow an error for any read. It now names the one case, a
coordinator's 25 s.

## Excuses that were removed

- **`40000` beside a lost worker.** 140 kills and pauses under 14 kinds of shuffled writes and cursors gave none, and no
  wrong total. Neither checker allows it now, nor `58030`.
- **Any `53xxx` or `08xxx` in a fault.** Only `53000` is left, and `08001` and `08006` from `varve load`.
- **`40001`** for `TRUNCATE`, resizes, creation and plain appends, or in any transaction. `tests/promises` now needs a
  rival commit on the same table. That explained all 44 conflicts among 1,712 writes in a run of 170 s.
- **A stall** in `tests/promises` counts only if no client had an answer, as in `tests/faults`.

`bench/faults/scans.py` now wakes the thieves once the victim has counted a file, not after 50 ms. With a query that
began 0.5 s late, they had stolen as few as 6 of 500 files. Another developer, a model, read these changes: each only removes an excuse.

## Left as it is

- **Thresholds that may depend on load.** 27 such tests passed three times beside six busy loops on their three cores.
- **A stall of under 3 s** can still fail `test_faults.py`. Excusing it would loosen the test.
- **A lost worker's delay** showed no regression from 3b23f25 to f345db2, on three cores of a very busy machine
  (`bench.faults --runs lost --cores 3 --faults 12 --effort 400`, twice each, in turns). The worst delays were 0.13 and
  0.70 s before, and 0.11 and 0.19 s after; scans without a fault took 2.2 to 3.6 s and 2.4 to 3.3 s. That noise could
  hide half a second.
- **Eight workers that did not finish `bench.wide`** were not tried again, and stay unexplained.

## Two later changes, checked by the tester of recent fixes, a model

Each test failed once, on a machine that ran other checks too. Both were judged wrong, and their replacements as strict.

- **`test_a_rolling_restart_under_load_fails_no_read`** allows a lost connection, but did not know psycopg's "connection
  socket closed" for one.
- **`test_a_cancel_that_a_paused_coordinator_delays_ends_only_the_statement_of_its_time`** got `53200` from its endless
  query, whose lists take 160 MB a chunk on a worker of 1 GB. It does so by itself after about 2 s on a fresh worker,
  in 9 of 9 runs and at 6ad3da6 too, and a canceled query's memory is freed within about 0.3 s. More memory for that one
  test left the same race in its neighbours, so the query now does as much work in short lists.

## The last changes, checked by two testers, models

- **The endless query** in short lists took 114 MB, but only about 60 s, so a test that waits 120 s for a cancel would have
  passed without one. It now has the tenfold work that one of them measured: still running after 130 s, in 221 MB.
- **Stricter than before:** the fillers of `test_full_store.py`, and `test_sys_queries_waits_for_a_slow_coordinator`, whose
  excuse asked a table that does not exist.
- **As strict:** the expectations that bug 432 changed. Bug 412's script asks for more than the promise (bug 437).
- **Accepted by a third:** `test_a_transaction_swaps_two_tables_in_one_version`, which is no fault test, once saw two
  versions on a cluster that it shares. It now counts those of its own schema.

## Changes with the rule for repeats and with stepwise scans, checked by another developer, a model

No seed, limit or timing had changed.

| Test | Verdict |
|---|---|
| `test_random_requests` | **Loosened, and restored.** Two changed statements and an excuse for described writes hid bug 680. Without them it fails before that fix and passes after it. A job's first try may no longer get `25V01`. One change stays: a first query cannot read the table that its request drops, since the rule shows it the present |
| `tests/promises` | **Loosened, and restored.** A first try could have been told `25V01` unnoticed. That is a breach again, with a plant |
| `test_request_ids` | Of four deleted tests with faults, two were of requests that go on past a timeout. One test replaces them, with the rule's answers. The other two needed a repeat to run or commit something |
| `test_absent_coordinator` | As strict: the same pause and assertion, for a table that only a first try can now leave |
| `tests/sim/scan*` | Stricter. Old scenarios draw the same numbers and gain a check, and two scenarios are new |

## The reviewers' own changes, and the dialect's, checked by another developer, a model

No seed, limit or timing had changed. The changes were read; only the benchmarks' checker was also run.

| Change | Verdict |
|---|---|
| `test_random_requests`, `tests/promises` (46bfe4c) | Stricter: an excuse is gone, and a first try may not get `25V01` |
| `test_request_ids` (46bfe4c) | As strict. A closed connection is now seen at the next statement, as the rule has it, and a new test shows that this statement stores nothing |
| `tests/sim/meta*` (20608cf) | Stricter: three excuses are narrower. `meta-cut-off` draws the same numbers, and a scenario and two removable rules are new |
| `test_take_over` (20608cf, e1d4d30) | As strict: the new test lost its pause before the kills, but times the same span against the same lease |
| `test_concurrent_changes` | As strict: `%` is PostgreSQL's `.*`, and the test still waits for four writes with reissued files |
| `test_tpc_under_faults` asks for `duckdb` | As strict: the same queries, meaning and oracle. TPC under faults does not cover the default dialect, which `tests/promises` uses |
| `tests/support/tpc.py` compares long decimals as floats | As strict: only against TPC-H's published text, past six places, where quotients had that tolerance as floats. No fault test reaches it |
| `bench/harness/plain_oracle.py` lets a float stand for a decimal | **Looser, and narrowed.** 1e-9 would hide a cent in a sum of ten million that arrived as a float. A median needs only its last bits, so it is now 1e-15 |

## Masks, periods and derived files in both harnesses, checked by another developer, a model

That is every change to `tests/faults` and `tests/promises` from 88a8500a to 13169cdc. No seed changed, no checker gained an
excuse, and no minimum fell. But two workloads had lost paths.

| Change | Verdict |
|---|---|
| `SETTINGS` in `tests/faults/readers.py` | **Narrowed, and widened again.** Shuffles were forced only with derived files on, so a summary could take the place of the shuffled rows of `payments` and `shards`. Each of the four old settings now runs with them and without |
| `sales` in `tests/promises` got a period and derived files | **Narrowed, and widened again.** Workers no longer reorder a table with a period, so no fault met a reordered row group, and summaries took several dashboards off the table's files. `--plain` has the old schema, and a second test runs it |
| The cursor in `readers.py`; the new readers, minimums and plants | As strict; stricter |
| Spoilt objects are left out of the check of collection | As strict for all that it covered before: only derived files are spoilt |
| `copy_disks` comes before the clock starts | Stricter: the faults get the whole time |
| `await_coverage` | A new check, but weaker than it looks: a path may be met only after the last fault |
| The pause in `aimed.py` ends up to 2 s after a reissue, not after up to 3 s | As strict: it still outlasts both limits on silence, and now makes late batches |

`ReplicaHost::Failed` in the simulator **had become looser than at c63fb75**, where a replica could give up only with
`kNotAllowed`, and only for a take-over that the oracle had seen. It had come to accept "has taken this replica's address" with any code, whenever the
address's mark existed, which is for ever and is the product's own doing. So did a notice. Both now need that code and a take-over
that the scenario began, and the first also needs another process's witness or placeholder during the replica's life.

## Row policies, chosen layouts and wide merges, checked by another developer, a model

No seed, limit or timing changed, and no minimum fell. Old clients keep their names, and so their random numbers.

| Change | Verdict |
|---|---|
| A policy on `stock`, and a guest (49e2288e) | Stricter. All other clients are administrators, whom no policy binds. One disruptive run had 3,917 operations, 50 of them the guest's reads, and no breach. A row too many and one too few, planted in its record, were both caught. The guest never writes or reads the past |
| The run with `--chosen` (d2f6a69a) | Stricter: the two old runs are unchanged. Its one new excuse is for a `CLUSTER` by upkeep that changes no row of `visits`, a table that they lack. Read, not run |
| Merges in `tests/promises/aimed.py` (ba8efeb3) | Stricter: one more client, which may never fail, and one more needed path. It would see a lost or doubled row, but not a lost update of `rank`. Read, not run |

## The last day's changes, checked by another developer, a model

| Change | Verdict |
|---|---|
| Policies, notes, masks and backups (79b28332, 46de48ca) | Stricter. The one new excuse, `XX001`, is only for reads of a mask that the client has set out to damage. Old clients keep their seeds |
| Damage to every entry (84af93e3) | Stricter: the old damage stays, and the new has its own random numbers |
| The cut with default spares (b19ecfa5) | Stricter. But spares can hide a meeting with the cut, so the new cases mostly show that answers are right |
| `chosen-3` as an expected failure under sanitizers (060aa691) | **Weaker, and wholly gone** since 4dec56d5. The file is as it was before, and no minimum fell |
| Clients with `ONLY_NEW` (7105536b) | Stricter in its checks. But they came before the clients of `--chosen` in the list, which **changed those seeds. Restored** |
| A third bulk load, from Iceberg (2e417042) | As strict: it follows the other two |
| Simulated workers take several units at a step (c5e79bef) | As strict: they follow the product, and no check changed |
| `OutputIsNotPassedOnForEver` waits ten times as long | No fault test, and as exact about the product's new limits of 1 and 10 s. A lost worker can now lose that much finished work |
| Tests of overload, admission and pacing | Only additions, but for one: a shape now stays light until its second failure, as the product intends |
| `LostHolder` (430d5390) | Stricter: the old case only shares its set-up with a new one |
| The simulator lets a commit wait 2 minutes (8f6fac3a) | Wider, with the documented limit (bug 408). It holds only while the store gives slow answers; otherwise 10 s stands |

## Times in doubt and the store's word for full, checked by a tester, a model

These are the changes from 0.4.0 to f1ed6fe6. Two promises changed on purpose: a time in doubt is refused, and what a finite reserve
cannot do is a stated limit.

| Change | Was it as strict? | What was done |
|---|---|---|
| `AStepThatIsShorter...` asks for a time 3 s later | Yes. It still asks for the earliest time that can have come twice. The slot that follows the commit up has the unstepped time, which proves that the 3 s before came only once | It now asks for each second from there to the commit. A new case steps the clocks before that slot, and asks for the old time |
| The simulator accepts `22023` between a commit and a late next slot | No. It took any `22023` for a doubt, and the 3 s after each isolated commit count as late | The error must name a missed commit. A new case has all times after an isolated commit answered |
| The oracle checks reads by time against plain reads, and a sabotage shows that it notices | It is stricter | |
| The simulated store says when it is full, and other refusals stay plain errors | Yes | |
| `AddedRoomIsNoticed...MayNotWrite` lost its expected failure, and its read by time | All but for that read | The read is back |
| Both checkers accept a doubt | No. Any disruptive fault excused one, even a coordinator's or the workers' | Only a fault that may reach the replicas or the store does. `test_checker.py` has both cases |
| The outage of `acknowledged/` sleeps 2 s before its read | No. Its time was no longer the outage's first | It reads at once as before, and the outage then lasts 2 s more |
| `fill` waits for the log's refusal, and not for any `53100` | It is stricter | |
| The expected failures for bugs 288, 3942, 3960, 4003 and 4271 now assert the limit | Yes, since the reserve is finite. But two never showed that the work goes on once there is room | The refused `REVOKE` and `DROP USER` must then succeed, and the late `DROP TABLE` must free its files |
| Those for bugs 3862, 4004, 4270, 4443, 4541 and 4620 must now pass | It is stricter | |
| `test_minio.py`'s fixture, and the new tests | They only add | |

`test_passing_limits.py` now leaves its nodes `CAP_DAC_READ_SEARCH`. With those flags, `/proc/self/status` showed no other
capability, and a fork under `--nproc=0` failed, so the limits still hold. A new test shows the latter. It does not skip itself, so a host
on which `setpriv` cannot give that capability fails the suite where the other test would only be skipped.

## That tester's own changes (95315810), checked by another, a model

No seed, limit or workload changed. Each change is at least as strict, and none can fail on what
[times in doubt](../docs/versions.md#times-in-doubt) allows. The Python tests were run and passed. The simulator's were only read.

| Change | Verdict |
|---|---|
| `SPARING_THE_LOG` in `tests/faults` | Stricter, and right. Only the replicas decide that a commit was shown late, and those four faults strike no replica and not the store. `strand_coordinator` cuts a replica off, and still excuses. So does a commit that clients saw late, whatever the fault |
| The same in `tests/promises` | Stricter, and right. It goes by the fault's node. A fault of all nodes names a worker's host there, and a stall names none, so both still excuse. No planted breach covers this line |
| The two new cases in `test_checker.py` | They only add |
| The simulator asks for "may have missed the commit" | Stricter, and right. Late commits and lost replicas both give that message, and clocks that were set back keep their own excuse |
| `AStepThatIsShorter...` asks for each second | Stricter. The loop begins at the old time, and the assertion before it keeps it from being empty. All those times may have come twice |
| `AnIsolatedCommit...`, `AStepBeforeACommit...` and the read in `AddedRoomIsNoticed...` | They only add. The first has none of the three causes of a doubt, and the second asks for a time that came twice |
| The outage of `acknowledged/` | Stricter, since the time is earlier in an outage that is as long. The manual refuses all times from a late commit until it became visible, and so the first 1.5 s too |
| The two tests of a full store, and the one of the limit on threads | They only add |

## Placement groups, and the first whole run

The changes for placement groups were read by someone who did not make them. In `tests/sim/scan_coordinator.h`, every fourth scan
has a group, which takes no random draw. The check of warming workers is the same rule, by key instead of by file.
`tests/sim/load/worker.cpp` follows a renamed field. Both are as strict as before.

The first run of all Python tests, on an overloaded machine, failed four fault tests:

| Test | Cause | What was done |
|---|---|---|
| `test_overlooked_replica.py` | A replica that was paused while it filled the reserve wrote one more small object into an emptied store | Each write of the reserve now checks the store first |
| `test_faults.py`, `chosen-3` | A repeated `ONLY_NEW` load got `72000` after its coordinator had been silent for 12 s | A `COPY` whose own version has expired starts over. No test forces that moment |
| `test_random_writes.py` | Its random renames met the new refusal of a changed clone | The test takes that message as a refusal, for a clone, rename or `UNDROP` only. The model still checks that nothing was committed. |
| `test_aimed.py` | It counts a sort by `OPTIMIZE` in its set-up, and the background had sorted that table first | The table gets `auto_compact` only after the `OPTIMIZE`. All that runs under faults is as before |

**The first row's cause was a wrong guess.** Every write of a replica already passes a guard, so the added check is redundant, and
the test failed again with it. The likelier cause is an upload of the reserve that the pause caught half sent, which the manual
exempts as a request under way. That is not confirmed. The test now waits until the reserve is whole and quiet. Waiting only for its last
object still failed once in 15 cases. A reviewer found the test as strict for what it names, but it has lost its chance of seeing a
repeated write of the reserve. That needs a case of its own.

Another review found the change to `test_random_writes.py` slightly weaker, since its model does not say when the refusal is due.
