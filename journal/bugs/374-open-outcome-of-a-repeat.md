# 374. After a repeat's own `40003`, the next left a temporary table's old rows

- **Found by** the tester of the repeats' fixes, a model. It is the rest of bug 315.
- **Shown:** the commit of its temporary changes was lost, and the next repeat took them for present.
- **Cause:** a request's open outcome shows later by its ID, but that commit has none.
- **Fix:** such a table is unknown. The next repeat makes it again if it begins by replacing or emptying it, and else a
  stand-in takes its name.
- **Test:** `test_a_repeat_whose_own_commit_was_left_open_makes_its_temporary_changes_again` in
  tests/integration/sessions/test_request_ids.py.
