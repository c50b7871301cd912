# 3941. A restore across tables stops a feed

- **Found by** a tester of the late fixes, a model, while trying those of bugs 3880 and 3887.
- **Shown:** a table loaded an object, was replaced, swapped or undropped, and was restored to before the load. After an `INSERT`,
  or the load of a new object, `ONLY_NEW` got `55000` for the undone one. With nothing in between it loads. 0.3.0 always does.
- **Cause,** by reading: only the record that the restore itself undid counts as the table's own past. That of the dropped table,
  whose version was restored, still raises doubts.
- **Fix:** one rule for this bug and bug 3900. A restored table has its version's rows, so its record notes which versions were
  undone. What any table loaded in those raises no doubt, until a statement copies rows in or the table gets another name.
  It no longer matters whose record has the load.
- **Wrong first form:** a restore dropped the notes of the restores that it undid. `AgreesWithASetForEachVersion` showed that a third can bring those back.
- **Cost:** checkpoints keep each record's last 100 restores. The open part of bug 3900 now also follows a restore across tables, as it does
  in 0.3.0, since it has the same commits as this bug's history.
- **Still refused,** beside younger rows: what an earlier restore undid and no load took again, after a second restore across tables.
  So is what 0.3.0 undid by a restore across tables, since its loads count as older than all rows.
- **Tests:** `test_a_restored_table_loads_again` and `test_new_rows_do_not_stop_the_reload_of_what_a_restore_undid` in
  tests/integration/loads/test_records_of_replaced_tables.py. The histories of tests/support/restore_model.py check both that no row is doubled and
  that such loads are not refused.
  The remaining refusals are expected failures of `test_an_undone_load_can_wait_while_nothing_is_copied`, and of
  `test_what_was_undone_before_the_upgrade_is_in_doubt_only_beside_a_copy` in tests/stored_formats/test_old_requests.py. No fix was tried for them.
- **Closed** by the rule of [lapsed objects](../lapsed-objects.md). A restore across tables counts like any other. After a write, one `COPY` with `RELOAD` is the documented way.
