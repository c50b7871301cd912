# A Parquet export of over a million numerics lost their zeros

- **Found by** the tester of connectors, a model.
- **Shown:** 1.5 million prices took turns at 1.50, 2.5 and 3.000. After an export and a load, their text and mean got `0A000`.
- **Cause:** `PlacesRecorder` marked all rows as unknown once it held 2^20 runs, to keep the footer small.
- **Fix:** the recorder drops nothing. A part ends once its runs take 4 MB. A single file takes up to 64 MB of them, and is refused with `54000` beyond, since other readers
  refuse a footer of 100 MB.
- **What lost:** refusing a single file at the old limit would have broken exports that other programs read well. Packing the runs would have needed a second spelling.
- **Cost:** such exports have more parts, or a larger footer. The refusal has no test, since it takes 16 million rows.
- **Test:** `test_numerics_keep_their_zeros_however_often_those_change` in tests/integration/loads/test_exports_for_others.py.
