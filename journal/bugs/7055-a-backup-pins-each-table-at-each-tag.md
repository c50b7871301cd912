# 7055. A backup of many tags and tables filled the coordinator

- **Found by** the tester of scale, a model.
- **Shown:** with 6,000 tables and 700 tags, a backup took a coordinator from 175 MB to over 500 MB, and queries were refused.
- **Cause:** it pinned every table at every tag, and wrote those pins into the log at each round.
- **Fix:** a table gets one pin for all the tagged versions in which it is the same. So the pins grow with the states that the catalog keeps anyway.
- **Not done:** one pin of all tables for each tag would be smaller still, where most tables change between any two tags. `CREATE TAG` still lists all tables.
- **Test:** `test_a_backup_keeps_the_files_of_dropped_tags_with_few_pins` in tests/integration/store/test_restored_database.py. On 0.5.0, its slots took 272 KB.
