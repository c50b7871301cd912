# 445. Other flaws still hide two stray quotes

- **Found by** the tester of the loader's fixes, a model. It is the rest of bug 429.
- **Shown:** 891 rows were joined, with exit 0, if the delimiter is a comma and a space or the opening quote's line
  lacks a field. 6ad3da6 does the same.
- **Cause:** both files are well-formed CSV with one long value, and have the signs of prose that spare addresses.
- **Left open then:** each wider doubt so far has refused valid files (bugs 377 and 443). No further one was tried.
- **Closed** by [one rule](../csv-quotes.md), which replaced every such guess and refuses these files.
- **Test:** tests/integration/loads/test_csv_quotes.py.
