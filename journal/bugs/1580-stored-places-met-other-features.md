# 1580. Stored places went wrong in four features

- **Found by** a model that read the change and compared with PostgreSQL. None was released.

| Symptom | Cause | Fix |
|---|---|---|
| After `SET x = CASE WHEN random() < 0.3 THEN 1.25 ... END`, `x::text` gave `1` or NULL | The number and its places each called `random()` | Such calls move into a projection below both |
| A policy with `x / 7` or `x::text` stopped the coordinator | Binding added a column that the rule lacked | A rule's columns are those of files |
| A summary by `x::text` stopped the coordinator | The places became a key, which no query can name | They are no key. A dimension's own key stands in for its places |
| `table_changes` missed a change from `1.5` to `1.50` | It compared values only | It compares places too |

- **Cost:** no summary serves a table whose policy reads one of its bare numerics. A plan is made before its policy is bound,
  so it cannot tell whether the places count.
- **Tests:** the last four of tests/dialect/test_stored_places.py.
