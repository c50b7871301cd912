# 2119. `COPY` loaded the parts of an unfinished Iceberg export

- **Found by** the tester of outside formats, a model. After a coordinator died in the export, a wildcard loaded its
  first part.
- **Cause:** the marker `_STARTED` was looked for only in a part's folder and above partitions. Iceberg's parts lie in
  `data/`.
- **Fix:** `PossibleExportsOf` knows every layout that an export writes, and both `COPY` and `varve load` ask it.
- **Test:** `test_no_wildcard_loads_the_parts_of_an_unfinished_iceberg_export` in
  tests/integration/loads/test_exports_for_others.py.
