# 341. A lost race for a name gave a false error

- **Found by** the developer of the store, a model, from a lead of the tester who recorded clients' requests. The next
  such tester found it too, as bug 359.
- **Shown:** beside other changes of the schema, `DROP SCHEMA ... CASCADE` got `2BP01` with the advice to add `CASCADE`, and
  `DROP TABLE IF EXISTS` got `3F000`. Inside `BEGIN`, those and `42P01` or `42P07` came from `COMMIT`, so clients did not
  run the transaction again.
- **Cause:** the commit gave the catalog's error for operations that were staged for older names. Single statements started
  over after only three such codes.
- **Fix:** each operation was allowed when it was staged, so at the commit any error about a name is a conflict, `40001`.
  The second try then succeeds or gives the true error. A lost temporary schema keeps its `3F000`, since a second try
  would find lasting tables.
- **Test:** `test_a_lost_race_for_a_name_is_a_conflict` in tests/integration/sessions/test_one_snapshot.py.
