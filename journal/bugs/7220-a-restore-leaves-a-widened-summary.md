# A summary stops serving once a `RESTORE` has taken a widening back (open)

- **Found by** the fixer of summaries, a model, with the histories of changed columns. It was shown on 0.5.0 too.
- **Shown:** after `ALTER ... TYPE bigint` and a `RESTORE` to before that, `EXPLAIN` says that the summary lacks `max(b)`. Answers are right.
- **Cause:** the `ALTER` gives the declared measures the wider types (`StageWidenedSummaries`), and the `RESTORE` leaves them so.
- **Tried:** nothing yet. A `RESTORE` could stage the same change, if that asks no further right of its user.
- **Test:** `test_it_serves_after_a_restore_has_taken_a_widening_back` in tests/integration/derived/test_changed_columns.py, which is
  expected to fail.
