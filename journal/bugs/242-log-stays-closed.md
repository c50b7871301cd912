# 242. A log that filled up while its node had no descriptor stayed closed

- **Found by** a developer, a model, reading for more of bug 223's kind.
- **Shown:** `node.log` was renamed at 16 MB, and no new one came, even once the limit was lifted.
- **Cause:** spdlog closes the full file, and never tries again if it cannot open the next.
- **Fix:** A closed log is opened again at a later line, at most once a second. The lines in between are lost.
- **Test:** `test_the_log_goes_on_if_its_next_file_could_not_be_opened` in tests/integration/failures/test_no_descriptors.py.
