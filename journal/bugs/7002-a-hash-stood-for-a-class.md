# A summary took a weak hash of a text for the text

- **Found by** the testers of summaries and of reports, and by the reviewer of the design, all models.
- **Shown:** after one `INSERT`, a summary by labels such as `Row 3 Shelf 1` gave 71 groups for 81, and nothing mended it. A key that
  the looked-up table lacked counted for a similar one. It was new in 0.5.0.
- **Cause:** steps knew classes, and members that are no integers, only by DuckDB's `hash()`. Texts that differ in the last byte of two
  words often share it, and so do UUIDs whose halves are exchanged. Both infinite dates had one code too.
- **Fix:** maps of classes have keyed digests of 128 bits, and `hash()` only selects. The condition for a class's cells tests digests
  too, since a hash would take parts of other cells. No state of 0.5.0 is read. See [the design](../checked-steps.md).
- **Cost:** [there too](../checked-steps.md#what-it-cost). Each summary is built again after the upgrade.
- **Test:** `test_what_steps_tell_apart.py` and `test_checked_steps.py` in tests/integration/derived, and
  tests/stored_formats/test_stored_audited.py for a state that 0.5.0 spoiled.
