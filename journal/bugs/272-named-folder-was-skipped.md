# 272. `varve load` left out a named folder that starts with `_`

- **Found by** the tester of clients, a model.
- **Shown:** `varve load sales 2026 _late` succeeded without `_late`. With a slash it loaded even `_temporary/`.
- **Cause:** every such argument was taken for a marker that the shell's `*` had found, and a slash hid the name.
- **Fix:** only `_temporary` and `_spark_metadata` are passed over, with or without a slash.
- **Test:** `test_a_named_folder_is_loaded_unless_it_is_a_job_s` in tests/integration/loads/test_load_values.py.
