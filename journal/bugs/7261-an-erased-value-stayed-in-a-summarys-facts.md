# 7261. An erased value stayed in a summary's facts

- **Found by** the tester of summaries, from reading, a model.
- **Shown:** with a distinct count of addresses, the greatest address was in each checkpoint after its `DELETE` and
  `VACUUM`.
- **Cause:** a state notes the counted column's greatest value. It took that from the table's bounds, which cover
  uncollected files too, and `VACUUM` did not look at it.
- **Fix:** a state notes no such value unless a live file reaches it, and `VACUUM` builds a state anew if no live file
  reaches its value.
- **Cost:** after the greatest value is erased, the summary is built once more, and lacks that shortcut until a step
  follows the collection.
- **Test:** `test_an_erased_value_leaves_the_facts_of_a_summary` in
  tests/integration/derived/test_upkeep_of_statements.py.
