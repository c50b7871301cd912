# 2138. A rejected JSON line hid the partition's folder from the good ones

- **Found by** the tester of outside formats, a model. They got NULL for the folder's column.
- **Cause:** a folder's value was dropped if any line had its key.
- **Fix:** it fills each object that lacks the key. A line with the key of `FILENAME_COLUMN` is a bad line, and no
  longer a bad file.
- **Test:** `test_a_folder_fills_each_json_object_that_lacks_its_key` in tests/integration/loads/test_doubtful_input.py.
