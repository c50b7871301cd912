# 682. A stray quote in a CSV file's title swallowed rows

- **Found by** a reader of the rule for CSV, a model.
- **Shown:** `"March`, a header, rows that ended in `12"`, and the header again. Only the rows after that were loaded.
- **Cause:** titles were passed over without the check for two readings.
- **Fix:** they get it, with the header's width.
- **Test:** `test_a_stray_quote_in_a_title_swallows_no_rows`.
