# 440. Damage on the way was recorded as a file's checksums

- **Found by** the tester of the store's fixes, a model. It came from the fix of bug 9.
- **Shown:** one bit flipped in one answer of the store, and a sound file got `XX001` for good.
- **Cause:** the record trusted a single read, and the first record stands.
- **Fix:** each range is read twice, and the file is tried again later if they differ.
- **Cost:** an upgrade reads the earlier release's files twice.
- **Test:** `test_damage_on_the_way_is_not_recorded` in tests/stored_formats/test_late_checksums.py.
