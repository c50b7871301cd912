# 3430 to 3436. What the fixes of padding, places and whole rows missed

- **Found by** the tester of those fixes, a model. The first three came with the fix of bug 2911, so no release had them.

| Bug | Shown | Cause | Fix |
|---|---|---|---|
| 3430 | A summary by a `bpchar` gave wrong counts under `LIKE` | Its cells merged the paddings of one value | Such a column is no key of a summary |
| 3431 | `table_changes` missed a change of padding alone | It compared trimmed values | It compares the padding too |
| 3432 | `ALTER ... TYPE bpchar` dropped a `char(4)`'s padding | Only the old type was asked whether it stores padding | It is refused |
| 3433 | A stored `to_jsonb(x)` had `1.1` for `1.10` | Places went into a document only if the same statement made it text | A write puts them in, as far as they are known |
| 3434 | `ARRAY[[code]]::text[]` kept the padding | The cast was marked only for one dimension | It is for any |
| 3435 | `ROW(a.*) IN (...)` and `BETWEEN` took NULLs for equal | The fix of 3111 knew only operators | They become operators |
| 3436 | Rows with a `char(n)` and a `jsonb` or interval could not be compared. 0.3.0 did | Their comparison form was no listed route | It is, where it leaves the texts in place |

- **Changed:** the tester's test of 3430 declared that summary. It now expects the refusal, as for a `jsonb` key.
- **Test:** tests/dialect/test_stored_padding.py, and the last cases of inner_places.sql, array_casts.sql and whole_rows.sql.
