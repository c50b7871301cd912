# 7066. `FOR TIMESTAMP AS OF` took an interval's unit for an alias

- **Found by** the reader of public reports, a model.
- **Shown:** `now() - INTERVAL '1' QUARTER` read the table of a second ago.
- **Cause:** the clause is respelled before it is parsed, by a reader that had its own list of units.
- **Fix:** the list is gone. After each operand, the real parser is asked whether the next words belong to it.
- **Cost:** up to six parses of one operand, for each operand of such a clause.
- **Test:** the spellings with `MICROSECOND`, `MILLISECOND` and `DECADE` in tests/integration/versions/test_tags.py.
