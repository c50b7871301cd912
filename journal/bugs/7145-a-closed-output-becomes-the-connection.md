# With its output closed, `varve sql` printed into its connection

- **Found by** the tester of connectors and tools, a model.
- **Shown:** it exited with 0, or got `08006` after its first statement. `varve load >/dev/full` exited with 0 too.
- **Cause:** the socket got descriptor 1, and no command but `sql` looked whether its output had been written.
- **Fix:** `main` fills closed standard descriptors with ones whose use fails, and fails if the last output cannot be written.
- **Cost:** none.
- **Test:** `test_a_command_says_when_its_output_cannot_be_written` in tests/integration/cluster/test_truthful_reports.py.
