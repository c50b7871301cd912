# 467. A group key that was spelled two ways counted as two

- **Found by** a tester, a model, from public reports.
- **Shown:** grouping sets gave NULL for it, and after `GROUP BY 1, alias` the alias read 42. An alias "0", or a
  lambda's parameter, could read a key.
- **Cause:** only the parser merged keys, by their text. The binder put 42 for a repeated alias, and named a key by its
  position.
- **Fix:** the binder merges keys, and gives them names that no query can spell (repeated-group-keys.patch).
- **Test:** tests/answers/group_keys.sql.
