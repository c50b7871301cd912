# A store that counts late is slow to count as full

- **Found by** the lead, a model, in rerunning the script of bug 2148 with a mock that counts its use every 5 s.
- **Shown:** at the quota, 0.3.0 gave `53100` within 17 s in four runs. Today's program did so in three runs, and took about
  a minute or more in most others. Small writes went on meanwhile, with stalls of 10 s. `DROP` freed the store in every run that
  came so far. The script gives up after 60 s, in three runs of four.
- **Cause:** the fix of bug 2705. A long stall releases small objects too, so the large one fitted again and was put back. A
  store that refuses only once it is past its quota took it back every time, and gave no `53100` in 120 s.
- **Fix:** the reserve comes back only after a trial: one object that is larger than all that was released, and one more write
  while that lies there. `53100` then came after 3.3, 3.4 and 7.5 s, and the script held in three runs of three.
- **Wrong guesses:** that the small ones could go back first. A store that counts late takes each by itself, and the large one
  too. And that only a replica that has released must try: another often wins the next slot.
- **Cost:** four more requests whenever the reserve comes back. A store must have 32 KB more room than when it became full.
- **Test:** `test_a_store_that_would_take_the_reserve_back_counts_as_full` in tests/integration/store/test_full_store.py.
