# 2136. A manifest was read by names, so a deleted row came back

- **Found by** the tester of outside formats, a model. Field 3 was called `data_sequence_number`, and passed for absent.
- **Cause:** the Avro reader dropped the fields' IDs.
- **Fix:** it names each field by its ID, also those of a partition.
- **Test:** `test_a_manifest_s_fields_may_have_any_names` in tests/iceberg/test_iceberg_format.py.
