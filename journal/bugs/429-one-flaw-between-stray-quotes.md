# 429. One bad number let two stray quotes join 891 rows

- **Found by** a tester of the fixes, a model. It came from the fix of bug 377.
- **Shown:** a `.tsv` of 1,000 rows, with stray quotes in two and `N/A` for an `INT` between them, loaded as 110 rows.
- **Cause:** one line that was no fitting row counted as proof that the quotes were a writer's.
- **Fix:** they are also doubted if four lines in five are such rows, and the first and last have a row's fields
  (src/load/csv/stray_quotes.cpp). Lines whose commas all have a space after them stay prose.
- **Cost:** a file whose only quoted values are tables of its own shape needs `FORMAT csv`.
- **Left open then:** with more flaws than that, as one in three lines, the rows pass for a value, like those of bug 392.
- **Closed** by [one rule](../csv-quotes.md), which replaced every such guess and refuses these files.
- **Test:** tests/integration/loads/test_csv_quotes.py.
