# 133. A JSON string in a struct came back as a number

- **Found by** the tester of files, a model.
- **Shown:** `{"j":"123"}` gave the JSON number 123, and `"abc"` got `22P02`.
- **Cause:** a string was unquoted also where the leaf's type is JSON.
- **Fix:** in the parser of bug 130, a JSON leaf keeps its JSON as it is.
- **Test:** `test_what_copy_writes_comes_back` in tests/integration/sessions/test_nested_text.py.
