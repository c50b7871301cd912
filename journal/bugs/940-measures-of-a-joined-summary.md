# 940. A summary on a join's kept side gave its minimum as its maximum

- **Found by** reading what names a worker's kept columns, before any release had summaries.
- **Cause:** two measures of one column have its ID and type, and `ContentName` left the measure out.
- **Fix:** it names the measure. A scan that may read cells is also no longer named by its table's content. Tested in
  tests/integration/derived/test_summaries.py.
