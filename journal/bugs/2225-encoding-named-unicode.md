# 2225. `COPY` took PostgreSQL's name `UNICODE` for UTF-16

- **Found by** the tester of clients, a model. Two rows of one column were loaded as one row of Chinese characters.
- **Cause:** the name went to ICU's aliases. For `SJIS` and `WIN866`, ICU also has IBM's tables, in which three control
  characters change places.
- **Fix:** PostgreSQL's names of UTF-8 are settled first, and a table that exchanges those bytes is undone.
- **Cost:** `--encoding unicode` no longer reads UTF-16; `utf-16` does.
- **Test:** `test_an_encoding_s_name_means_what_it_does_in_postgresql` in tests/integration/loads/test_doubtful_input.py.
