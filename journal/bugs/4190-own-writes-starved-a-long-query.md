# 4190. A user's own writes starved her long query

- **Found by** the checker of plans, a model, from a lead on the fix of [3912](3912-one-users-long-queries-shut-others-out.md). No release had it.
- **Shown:** 18 users each kept one long query going, and another two long writes. Her only query was still queued after 270 s, while
  63 of theirs ended. With the fix it started after 51 s, in its turn.
- **Cause:** `TakeNext` prefers the user with the fewest running, and counted her writes. Those get in by places of their own, so she
  never had none. On the queue alone, her short writes starved her long write likewise.
- **Wrong guess:** that her earlier query could do this. Her next one waits for it only until it ends, which is the manual's rule.
- **Fix:** a statement is ranked by its user's running ones of its own kind: write or query, long or short. Those wait for the same
  places as it does.
- **Test:** `OvertakingTest` in tests/unit/coordinator/admission_test.cpp. The two cases with writes failed before.
- **Cost:** none measured.
