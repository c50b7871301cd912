# 267. An untyped parameter made a set operation's column text

- **Found by** the tester of clients, a model.
- **Shown:** `max` over `UNION ALL SELECT $1` gave 9.50 beside 100, and `EXCEPT` removed nothing. A literal in quotes
  did the same.
- **Cause:** each branch was bound alone, and text wins over any type.
- **Fix:** a parameter takes the other branches' type. So does a literal that spells a value of it; any other, such as
  `'total'`, still makes text, since reports rely on that. Views of earlier releases keep their text
  (written-values-type-their-columns.patch).
- **Test:** `test_a_parameter_takes_the_type_of_the_other_branch` in tests/integration/sessions/test_sent_values.py, and
  tests/answers/spellings.sql.
