# 7161: a permuted unique column hides a conflict from `PUBLISH`

- **Found by** the tester of repairs, a model.
- **How it showed.** The clone ran `SET weekday = weekday % 7 + 1`, and the table deleted Wednesday's row. `PUBLISH` succeeded, brought
  that row back and deleted another, with masks too.
- **Cause.** A column whose values each went once and came once passed for a kept key. The model only ever added 1, so it missed that.
- **Fix.** Only columns that the commit's statements did not assign tell rows apart. They are read from the texts in `sys.history`, and a
  text that is cut, gone or not understood proves nothing. [The design](../conflicts-of-a-publication.md) has the options.
- **Cost.** One window function replaces up to eight queries. A commit of over 1,000 bytes of statements, or with other kinds of them,
  now meets [7241](7241-publish-refuses-a-carried-row.md) even if the table has an ID. With both sides' files rewritten and rows in doubt, two
  publications took 0.16-0.18 s for 1,000 rows (0.12-0.16 before) and 22-25 s for a million (21-23 before), side by side on an overloaded machine.
- **Tests.** `test_an_update_that_permutes_a_unique_column_hides_no_conflict` in test_publish.py, and test_random_repairs.py, whose model
  now permutes.
