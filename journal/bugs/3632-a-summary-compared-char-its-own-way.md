# 3632. A summary's build compared a `char(n)` with a `varchar` in its own way

- **Found by** the tester of layouts, a model. 0.3.0 has it too.
- **Shown:** with `code::text = other` in a join or a measure, the cells ignored the trailing spaces of `other`. With `'a'` and
  `'a '` in the dimension they counted facts twice, even for a query without the join.
- **Cause:** a plan compares bytes, and a cast to text leaves nothing in it. The SQL that was written from the plan was bound as a
  user's is, and so got the meaning of `char` a second time.
- **Fix:** to that SQL, every text column is plain text (`reads_texts_as_stored`). New parts say so. An older one that may have
  compared texts is not read, and is built again from the rows.
- **Cost:** the types at the time of a build were not recorded, so that takes in every older part that joins by text or through two
  tables, or has text in a measure's expression.
- **Test:** `test_a_summary_compares_texts_as_its_query_does` in tests/dialect/test_stored_padding.py, and
  tests/unit/sql/part_check_test.cpp.
