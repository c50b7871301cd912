# 1652. A computed column or an array pads its numbers to its scale

- **Found by** reading, while 1050 and 1582 were fixed.
- **Shown:** 1e17 in a column that was made from `sum(amount)` has two places. Its third ends in `.33`, where PostgreSQL's is whole.
  Copied to a bare `numeric`, such a number keeps those zeros in its text.
- **Cause:** with up to 8 places, [those of each value](../row-places.md#in-tables) are not kept. Only a quotient of 1e12 or more, or one
  of a product of such numbers, is rounded by them. An array is alike where its places cannot be followed.
- **Not built:** keeping the places there too, which would add an aggregate to every ratio over such a table.
- **Test:** `test_a_computed_column_with_few_places_keeps_them_too` in tests/dialect/test_stored_places.py passes since [bug 2073](2073-a-computed-column-or-an-array-pads-its-numbers.md) was fixed.
