# 28. One `request_id` swallowed the same text from another user or schema

- **Found by** the testers of reuse and of writes, models.
- **Shown:** the second `INSERT INTO sales` succeeded, and its table stayed empty.
- **Cause:** the digest had the text, the parameters' bytes and the files, but nothing that gives them their meaning.
- **Fix:** a second hash covers the user, `search_path`, the time zone and the parameters' types. A third names the
  session if only temporary tables change. A digest of 0.1.0 is the first hash alone, and still matches.
- **Test:** `test_the_same_text_with_another_meaning_is_refused` and the next three, in
  tests/integration/sessions/test_request_ids.py; tests/stored_formats repeats an ID of 0.1.0.
- **Cost:** 32 or 64 more bytes for each remembered ID. An ID that a release recorded is still compared by its text
  alone.
