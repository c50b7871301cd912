# 422. A folder named `meta` voided the stand-in's reserve

- **Found by** the tester of the operator's tools, a model. It is a rest of bug 288.
- **Shown:** under `s3://b/meta/db`, tables filled the whole disk, and `DROP TABLE` got `40003`.
- **Cause:** any key with `/meta/` in it counted as metadata.
- **Fix:** one whose name has an extension does not, and table files have one. An export that is named without one into
  such a folder still counts.
- **Test:** `test_the_stand_in_keeps_room_to_drop_a_table_and_close_a_lease` in tests/integration/store/test_full_store.py,
  which now fills such a folder.
