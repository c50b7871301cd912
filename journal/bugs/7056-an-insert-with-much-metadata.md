# 7056. One `INSERT` within the limit on metadata takes the coordinator to twice its flag

- **Found by** the tester of scale, a model.
- **Shown:** 520 files of 1,600 text columns took a coordinator of 512 MB to 1,096 MB, and the replicas to about 800 MB.
- **Cause,** by reading: the limit counts encoded bytes. Decoded, the statistics take several times that, and the commit is copied on its way.
- **Open.** No fix was tried. The statistics pile up while the statement runs, so a check at the commit would come too late.
- **Test:** `test_an_insert_with_much_metadata_stays_within_the_flag` in tests/integration/limits/test_large_catalogs.py is expected to fail.
