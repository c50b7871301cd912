# 394. The seconds of a TIMETZ's offset became minutes

- **Found by** a developer of loads, a model, from a lead.
- **Shown:** a binary `COPY` stored `12:00:00+00:00:30` as `12:00:00+00:30`. A cast to text gave the same, and other
  writes got `22003`.
- **Cause:** DuckDB's text left out minutes of zero even if seconds followed. Binary values and stored ones pass through it.
- **Fix:** it writes them (zone-offset-keeps-zero-minutes.patch).
- **Test:** `test_an_offset_keeps_its_seconds_without_minutes` in tests/integration/loads/test_load_exactly.py.
