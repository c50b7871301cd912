# 3051. Binary `COPY` lost a bare `numeric`'s zeros

- **Found by** the fixer of files, a model, among the neighbours of bug 2126.
- **Shown:** `2.50` loaded back as `2.5`.
- **Cause:** an export gives such a number as text, which the binary format would have sent as a `text`, so it was left out.
- **Fix:** there the text has a type of its own, which is sent as a `numeric`.
- **Test:** `test_a_bare_numeric_keeps_its_zeros_through_a_client` in tests/integration/loads/test_exports_for_others.py.
