# 187. The empty label of an `ENUM` loaded from CSV as NULL

- **Found by** the seeded test of loads of every type, when it was first run.
- **Shown:** Varve's own `COPY ... TO (FORMAT csv)` writes that label as `""`, and it came back as NULL.
- **Cause:** since some programs quote every field, `""` was an empty string only for `VARCHAR` and `BLOB`.
- **Fix:** it is one too for an `ENUM` that has such a label.
- **Test:** tests/integration/loads/test_load_every_type.py.
