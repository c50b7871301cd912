# 7048. `VACUUM` and `OPTIMIZE` beside corrections wrote summaries dozens of times

- **Found by** the tester who followed the manual for a week, a model.
- **Shown:** a `VACUUM` took 560 s and stored 3.2 GB for a table of 86 MB.
- **Cause:** each pass folded all masks of the newest state, and each correction brought a new one, for up to 64 passes.
  A pin on all tables kept every copy meanwhile.
- **Fix:** all passes fold the states of one version, and keep only that version of the table pinned. `VACUUM` then
  keeps the states that follow its own start, unless a file of theirs was never seen without a mask. Upkeep steps on
  from the folded one.
- **Failed:** owing only the masks that existed at the start, while still following the table. It took 64 passes again,
  since each correction steps from its predecessor's state, and so overtakes the folded one.
- **Result:** beside a correction every 100 ms, a `VACUUM` of a million rows took 3 s, and the store grew by three times
  the summary's size.
- **Cost:** if corrections overtake an `OPTIMIZE`, the serving state keeps its masks.
- **Test:** `test_corrections_beside_it_cost_no_further_passes` in
  tests/integration/derived/test_upkeep_of_statements.py.
