# A constant is matched with its `ROLLUP` key otherwise than in PostgreSQL

- **Found by** the tester of the engine's fixes, a model. 0.3.0 has it too.
- **Shown:** a date that is spelled otherwise than its key keeps its value in the total's row. If two columns are the same
  constant and only the second is a key, a window over that constant reads the key.
- **Cause:** keys were found by their spelling, and literals by their value only if nothing stood between cast and text. The
  dialect puts a call there to read a date. A window's key looked for an equal key, where PostgreSQL looks for an equal column.
- **Fix:** with several grouping sets, an expression is a key if only their literals are written otherwise, and those have
  the same types and values once they are bound
  (`zzzz-keys-go-by-their-outline.patch`). That covers literals inside expressions too. A window's constant reads the
  group of the first column that equals it.
- **The rest:** a second spelling still got `42803` under a plain `GROUP BY` and in `grouping()`. Keys are now compared where the
  binder looks one up, and no longer in a pass over the columns. Bug 3438 has the rule.
- **What failed:** comparing only the bound expressions (bug 3340), and binding literals by themselves (bug 3345).
- **Test:** the last statements of tests/dialect/cases/group_keys.sql.
