# 3110. Two rare forms differ from PostgreSQL

- **Found by** the fixer of the dialect, a model, with [bugs 3101 to 3109](3101-neighbours-of-the-dialects-bugs.md).
- **Shown:** a JSON key keeps all of an alias of over 63 bytes. `ARRAY[ARRAY[]::int[]]` is `{{}}`, not `{}`.
- **Cause:** only a result's names are cut, since a loaded column may have a longer one. An array of arrays is a list of lists.
- **Fix:** a whole row that becomes JSON gets `0A000` if a field has over 63 bytes and no table of the plan has that column.
  `ARRAY[...]` of arrays is `{}` if it has no element, also where they are NULL or columns, and so is the cast of `'{{},{}}'`.
- **Failed first:** reading such a quoted value by a call made it no literal, so `'{}'` in a `UNION` turned a `char(2)[][]` into
  text. It is now spelled anew, and stays a literal.
- **Not chosen:** cutting every key would shorten those of loaded columns, and could make two alike.
- **Unchanged:** `[[]]`, and what a load reads, stay lists of lists, since stored arrays may be ragged.
- **Test:** whole_rows.sql and array_casts.sql, in tests/dialect/cases.
