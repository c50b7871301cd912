# 3965. A small coordinator shortens `sys.history`

- **Found by** the auditor of open bugs, a model, among exceptions that fixes had added to the manual.
- **Shown:** at a flag of 192 MB, 3,600 commits altered 50 tables each, with the longest names and request IDs of 254 bytes. The history then had
  158,292 rows, from version 437 on. That of 0.3.0 had all 180,052. At least 10,000 versions are promised, in up to a million rows.
- **Also:** both programs refused to count those rows at that flag (`53200`), so they were read after a restart with 2 GB.
- **Cause:** the fix of bug 3202 lets each write bound the history by a third of its coordinator's memory, for all nodes and for good.
- **Fix:** that part is undone, so no write names a bound. One that is already in a log replays as it ran.
- **Not chosen:** refusing commits once the history fills the memory, which would stop `DROP` too. Keeping both promises needs the
  older rows outside memory.
- **Cost:** the history can outgrow a small coordinator again, as in 0.3.0. That is listed under bug 3202.
- **Test:** `ASmallCoordinatorsWritesForgetNoRow` in tests/unit/meta/service_test.cpp, which keeps 1,492 rows of 6,100 without the fix.
  On the program at 192 MB, 3,000 commits of 30 tables left 84,655 rows before, and now all 90,000.
