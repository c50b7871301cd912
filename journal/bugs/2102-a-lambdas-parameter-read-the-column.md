# 2102. A lambda's parameter in a struct read the column

- **Found** by the tester who tried other systems' public bug reports, a model: `lambda id: {'item': id}` gave the row's
  `id`.
- **Cause:** a reference was compared with the parameters by its alias if it had one, and otherwise by its last name.
- **Fix:** `lambda-parameters-go-by-their-names.patch` compares its first name, in queries and in macros. That also mends
  `lambda s: s.b` beside a struct column `s`.
- **Test:** "a lambda's parameter hides a column wherever it stands" in `tests/answers/nested.sql`, which fails on 0.3.0.
- **Cost:** none expected: it only changes planning. Not timed.
