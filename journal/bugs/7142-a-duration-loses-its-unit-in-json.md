# A duration lost its unit in a JSON column

- **Found by** the tester of connectors and tools, a model.
- **Shown:** five seconds and five microseconds were both stored as `5`.
- **Cause:** JSON counted as text, which gets the stored number. And within a nested value, a duration had no usual type.
- **Fix:** a duration, a count of months or a period that goes into JSON is first read as its usual type.
- **Cost:** a program that read the bare count now gets a text such as `00:00:05`.
- **Test:** `test_a_duration_keeps_its_unit_in_json` in tests/integration/loads/test_odd_names_and_values.py.
