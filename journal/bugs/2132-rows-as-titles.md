# 2132. Rows were dropped as title lines

- **Found by** the tester of loads and exports, a model. In a file of one column, a value that read like a list of
  columns became the header.
- **Cause:** a later line that named columns was preferred, even if the first did too.
- **Fix:** the first line wins unless the file cannot be read that way. If both readings hold, the load is refused.
  Title lines get a notice.
- **Test:** `test_a_first_line_that_names_columns_is_the_header` in tests/integration/loads/test_doubtful_input.py.
