# 2128. `varve load` skipped a named file such as `_late.json`

- **Found by** the tester of loads and exports, a model. It succeeded without a word.
- **Cause:** every argument that looked like a marker was dropped, in case a shell's `*` had found it.
- **Fix:** such a data file is loaded if no pattern can have found it, and otherwise the command asks which is meant, as
  it does for folders. What a folder's search passes over gets a notice.
- **Cost:** `dir/*` is refused if it has a `_*.json` other than `_manifest.json`.
- **Test:** `test_a_named_file_is_loaded_or_refused_whatever_its_name` in
  tests/integration/loads/test_doubtful_input.py.
