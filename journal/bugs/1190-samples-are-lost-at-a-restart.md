# 1190. A coordinator that kept restarting chose nothing

- **Shown:** the fault run `chosen-3`, when it first ran under the two sanitizers. It had no breach, but in over four minutes no
  order, summary or copy was chosen. The ordinary build had also missed those counts, twice, on an overloaded machine.
- **Cause:** a choice took 250 samples, which each coordinator kept in its own memory. A choice that met a fault waited for 250 more.
- **Fix:** coordinators pool their samples in the store, since a disk may be lost too. A failed choice is tried again, and 40
  samples will do once their queries have taken 30 s.
- **A wrong guess:** that pooling would be enough. Under ThreadSanitizer, on five crowded cores, the clients finished only 152
  queries of that table in the whole run.
- **Test:** `test_samples_outlast_coordinators_and_their_disks_but_not_their_table`. `chosen-3` again needs all its counts in
  every build.
- **Not explained:** with the fix, a second such run reached the four counts, but made no rename and left 9 uncollected files at
  its end. Its sort, which gave way to the machine's other work, failed only during the closing audit, so they may be that sort's.
- **Still slow under ThreadSanitizer.** `chosen-3` passed on 3183ee45. On 26990ada, beside other tests, it chose an order, but no query read a chosen
  summary or copy, so it failed, without a breach. The cause was not traced.
