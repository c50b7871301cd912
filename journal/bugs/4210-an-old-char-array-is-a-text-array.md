# 4210. A column of `char(n)` arrays from 0.3.0 is a `text[]`

- **Found by** the tester of the operator's tools, a model, as part of [4052](4052-old-char-arrays-stopped-matching.md).
- **Shown:** the `INSERT` that stored `{"EU  "}` in 0.3.0 now stores `{EU}` beside it, and the two are different values.
- **Cause:** 0.3.0 recorded no length for an array, so the catalog holds the same as for a declared `text[]`.
- **Considered:** taking every old `text[]` for a `bpchar[]` would lose the trailing spaces of true texts. Storing the padding
  again would be wrong for those too. Nothing that is stored tells the two apart.
- **No fix is possible.** With 0.3.0, one store got a `char(4)[]` column filled by `array_agg(region)`, and another a `text[]` filled by
  `array_agg(rpad(region, 4))`. Both logs hold the same `CREATE TABLE`, with the type `VARCHAR[]`, and both data files the same bytes.
  After one more `array_agg(region)`, PostgreSQL has one distinct value in the first table and two in the second, so any rule is wrong
  for one of them. Only a coordinator's own list of recent queries had the statement's text, and no store or backup has that.
- **Meanwhile:** `CREATE OR REPLACE TABLE t AS SELECT * REPLACE (regions::char(4)[] AS regions) FROM t` makes both kinds of row equal.
- **Test:** `test_an_old_array_of_chars_equals_one_written_later` in tests/stored_formats/test_upgrade_steps.py, expected to fail,
  on a store of 0.3.0. A first form made the column by hand, as a true `text[]`. Its reviewer saw that no right fix could pass that.
- **Since 0.5.0 it is** closed: a padded element needs a cast to go into a `text[]`. See [the rule for rare spellings](../rare-spellings.md).
