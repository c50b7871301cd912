# 189. What a write read through a view did not count for conflicts

- **Found by** the tester of the fixes to writes and the past, a model.
- **Shown:** After `ADD COLUMN`, two rival inserts of `max(id) + 1` from a view both committed.
- **Cause:** The fix of bug 86 shows a view a stand-in for a changed table, and the write knew its table by its entry.
- **Fix:** It looks behind the stand-in.
- **Test:** `test_what_a_write_reads_through_a_view_counts_for_conflicts` in tests/integration/queries/test_view_meaning.py.
