# 3740. PostgreSQL refused a binary `COPY` of `varchar[]`

- **Found by** a tester, a model, as a lead. The fixer of files, a model, repeated it.
- **Shown:** the bytes differed from PostgreSQL's own, also for `char(n)[]`.
- **Cause:** a binary array names its elements' type, and every text arrives as `text`.
- **Fix:** in a `COPY`, it names the declared type.
- **Cost:** as with PostgreSQL's own, such a copy no longer fills a `text[]` there.
- **Test:** `test_a_binary_copy_names_the_type_of_its_arrays_of_text` in tests/differential/test_sent_by_drivers.py.
