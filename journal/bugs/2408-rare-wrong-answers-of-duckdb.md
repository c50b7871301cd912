# 2408. Seven rare wrong answers of DuckDB

- **Found** by a developer, a model, going through [DuckDB's later fixes](../later-duckdb.md).
- **Shown:** `json_each(unnest(...))` of a constant list beside an outer column takes only the first element. The text of a
  fixed-size array lacks its quotes. `time_bucket` begins after its time where a month's midnight comes twice. A list of
  unions rounds a later member to the first one's type. Two distinct aggregates of a row that differ only in a collation are
  taken for one. In the dialect `duckdb`, a random equality in a join does not keep half of the pairs. A number with 65,536
  zeros after its point is rounded up.

| Cause | Patch |
|---|---|
| `json_each` read only a chunk's first row | `json-each-reads-every-row` |
| An array's text had code of its own, without a list's quoting | `array-text-quotes-its-elements` |
| A bucket began at the later of two equal local times | `time-buckets-begin-at-the-first-midnight` |
| The common type of two unions was one of them | `unions-combine-their-members` |
| An aggregate took the result type of an equal one, and equal types may differ in collation | `zz-values-keep-their-own-collation` |
| Other comparisons were derived from a join's random one, and drew again | `zz-volatile-join-conditions-draw-once` |
| Decimals were counted in 16 bits | `integers-round-by-the-first-decimal` |

- **Wrong guess:** drawing a join's random value for each pair, as PostgreSQL does. See [2930](2930-the-engines-fixes-broke-four-forms.md).
  It is drawn for each row of its own side, as in 0.3.0.
- **Cost:** a bucket of days asks the calendar more often, which was not measured.
- **Test:** `tests/answers/rare_faults.sql`.
