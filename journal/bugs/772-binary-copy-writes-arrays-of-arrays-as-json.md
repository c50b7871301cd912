# 772. A binary COPY writes arrays of arrays as JSON (open)

- **Found by** a model, while it fixed bug 570.
- **Tried:** PostgreSQL's format. It cannot hold a ragged list, so tables could no longer be copied out and back.
- **Test:** an expected failure in tests/dialect/test_dimensions.py.
