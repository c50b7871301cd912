# 380. A binary export changed NaN inside a JSON field

- **Found by** a tester of the fixes, a model. It came from the fix of bug 348.
- **Shown:** `{"score":NaN}` in a `STRUCT(j JSON, f DOUBLE)` came back from a binary `COPY` as `{"score":"NaN"}`.
- **Cause:** the encoder quoted such words in every format but that of `COPY` in text and CSV.
- **Fix:** it quotes them only in a query's result (src/pgtypes/row_encoder.cpp).
- **Test:** `[NaN]` among the `JSON_VALUES` of tests/integration/sessions/test_nested_text.py.
