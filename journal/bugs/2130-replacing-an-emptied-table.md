# 2130. Replacing an emptied table made `ONLY_NEW` load everything again

- **Found by** the tester of loads and exports, a model. A staging table's type was changed between two runs of its job.
- **Cause:** the record was handed on with the query's files, so not if there were none.
- **Fix:** the statement decides: any query hands it on, unless it says `WITH NO DATA` or `LIMIT 0`. One that gives no
  rows gets a notice, since `WHERE false` may be meant as a new start.
- **Test:** `test_a_replacement_by_a_query_keeps_the_record_however_few_its_rows` in
  tests/integration/loads/test_only_new.py.
