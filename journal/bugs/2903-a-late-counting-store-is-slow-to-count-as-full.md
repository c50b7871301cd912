# A store that counts late is slow to count as full

- **Found by** the lead, a model, in rerunning the script of bug 2148 with a mock that counts its use every 5 s.
- **Shown:** at the quota, 0.3.0 gave `53100` within 17 s in four runs. Today's program did so in three runs, and took about
  a minute or more in most others. Small writes went on meanwhile, with stalls of 10 s. `DROP` freed the store in every run that
  came so far. The script gives up after 60 s, in three runs of four.
- **Cause:** by reading, the fix of bug 2705. A long stall releases small objects too, so the large one fits again and is put back.
- **Fix:** none was tried yet. The small ones could be put back first.
- **Test:** none yet.
