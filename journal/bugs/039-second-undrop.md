# 39. A second `UNDROP` in a transaction gave the same table again

- **Found by** the tester of writes, a model.
- **Shown:** two copies of the later table, and no error.
- **Cause:** the search, and its check at the commit, knew only of committed undrops.
- **Fix:** both pass over the tables that the write has undropped. If it may have dropped one of them again, the next
  `UNDROP` gets `0A000`.
- **Test:** `test_a_second_undrop_in_a_transaction_gives_the_earlier_table` in
  tests/integration/versions/test_expired_neighbours.py.
