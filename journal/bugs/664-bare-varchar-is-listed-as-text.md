# 664. A varchar without a length is listed as text (open)

- **Found by** a model, while it compared the catalogs with PostgreSQL's.
- **Cause:** a column stores its length, but not which of the two names it was declared by. Values are the same.
- **A fix** needs one more stored field. None was built.
- **Test:** an expected failure in tests/integration/sessions/test_passing_statements.py.
