# 246. One whole number made version 1.10 the number 1.1

- **Found by** the review of the tests' history, a model.
- **Shown:** `1.10`, `1.2` and `7` made a new table's column a `DOUBLE`, with no word of the lost zero.
- **Cause:** a value without a point was taken as proof that the column holds no versions. But `7` is a version too.
- **Fix:** only a sign, an exponent or a fraction such as `.05` proves that.
- **Cost:** hand-typed prices such as `19.90`, `5.5` and `7` become text too, with a notice that names
  `--decimal-point`. The test's case that expected numbers for them is gone, since nothing tells the two apart.
- **Test:** `test_a_new_column_keeps_text_that_another_type_would_change` in tests/integration/loads/test_load_text.py.
