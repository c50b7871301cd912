# 3884. A restore takes back a mark and leaves its rows

- **Found by** a tester of the fixes of loads, a model.
- **Shown:** a table got an object's rows by `INSERT`, marked the object, and was restored to between the two. `ONLY_NEW`
  doubled the rows, though the manual says that a marked object counts as older than all rows. 0.3.0 doubles them too.
- **Cause,** by reading: `Doubts::MayHaveCopy` excepts a mark that a restore took back, so that a mistaken mark can be
  undone.
- **Fix:** the exception is gone. An undone mark raises a doubt in any table that has had rows, unless an undone load of that object came before it.
- **Cost:** a restore that undoes a mistaken mark beside unrelated rows has the same commits, so that object gets `55000` too, and needs a
  `COPY` without `ONLY_NEW`. 0.3.0 loads it.
- **A test asked for more than the manual does:** the case "unmarked" of `test_a_table_that_cannot_have_a_copy_loads_again` wanted that load. But a
  marked object counts as older than all rows, and no build can pass both that case and this bug's test without reading rows.
  `test_a_mistaken_mark_can_be_taken_back` takes its place: an empty table loads, and a filled one is refused until the remedy is applied.
- **Limit:** a mark that 0.3.0 made looks like a load, so a restore still takes it back.
- **Test:** `test_an_object_whose_mark_a_restore_took_back_is_refused_beside_its_rows` in
  tests/integration/loads/test_records_of_replaced_tables.py.
- **Closed** by the rule of [lapsed objects](../lapsed-objects.md). That a mark which was undone needs `RELOAD` is now the rule, also for the marks of 0.3.0.
