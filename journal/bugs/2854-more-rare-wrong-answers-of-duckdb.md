# 2854. More rare wrong answers of DuckDB

- **Found** by the fixer of the engine, a model, going through [DuckDB's later fixes](../later-duckdb.md) a second time.

| Shown | Cause | Patch |
|---|---|---|
| `repeat(NULL::TEXT \|\| 'c', 3)` made a union's other text a `BLOB`, in `duckdb` | Only in `postgres` did a call that is NULL keep its type | `zz-nulls-pass-through-calls` |
| `list_has_any`, `list_has_all` and `list_concat` of an untyped NULL were not NULL | Short cuts for that type skipped the check | the same |
| A NULL struct had fields, after `constant_or_null` or a cast to a union field | Only the struct was marked | the same, and `unions-combine-their-members` |
| A recursive `unnest` stopped at a fixed-size array | It knew only lists | `unnest-descends-into-arrays` |
| `* SIMILAR TO` matched parts of names, and `COLUMNS` of `t.*` took other tables' columns | The rewrites lost the anchors and the table | `stars-choose-their-own-columns` |
| `doc[key]` read a computed key as a path | Only a constant was escaped | `zz-json-subscript-is-one-key` |
| An interval's product and a very wide `time_bucket` wrapped around, and `make_time` passed 24:00 | Unchecked sums | `times-do-not-wrap-around` |
| A time one unit past its type's last read as `infinity` | That is how infinity is stored | `written-times-are-finite` |
| Equal windows over `random()` were equal, and `ROWS -1 PRECEDING` looked ahead | No check of either | `windows-draw-apart-and-count-forward` |
| `hex` and `bin` of a `BIGNUM` | They showed its stored bytes | `hex-of-a-bignum` |
| `fsum` and `favg` lost small values beside large ones | The compensation was added to the next input | `zz-sums-keep-their-compensation` |
| `USING KEY` kept two rows of a key | It was ignored without recursion, and so was a collation | `zz-recursive-keys-are-unique` |
| `cast_to_type` kept its operand's collation | Types are equal whatever their collations | `zz-values-keep-their-own-collation` |
| A bad pattern from a column, bad base64 and a bin named like the rest gave answers; eight bad arguments gave `XX000` | No checks | `unsound-arguments-are-refused` |

- **Wrong guess:** running a `USING KEY` without recursion as a recursive query. Its step then gives the same rows for ever.
- **Cost:** both such forms of `USING KEY`, and a negative offset of `ROWS`, are refused.
- **Test:** `tests/answers/rare_faults.sql`, and the last cases of `windows.sql` and `json_keys.sql`.
