# 510. `COPY` left out and took in objects on a guess

- **Found by** a study of public reports, by a model. The third to sixth cases came from reading the code.
- **Shown:** 717 of 720 rows from keys like `sales_data/05/20260427-1.parquet`; an Iceberg table's replaced files from
  50 commits on, or outside `data/`, or with `--copy-from` inside the table; an unfinished export behind 100 keys that
  start with `_S`, or one that began during the listing; and no word of `_late/b.csv`.
- **Cause:** a name alone marked a database's file, and logs and markers were sought in the first 100 keys.
- **Fix:** a name only says which folder to examine. A file is a database's if that folder has a slot, a marker, a
  database's ID or a copy's claim, with such content. A log's listing goes on to its end or its first proof, and markers
  are asked for by name. Hidden matches get a notice, except the known leftovers of jobs.
- **Rejected:** refusing every name that looks like ours, which fails one such load in a few. Reading each file's
  footer, since exports have the same writer and the log is no Parquet.
- **Cost:** up to four small listings for each folder with such a name, and three for each folder above the pattern. An
  unrelated `metadata/` beside `data/` is listed whole.
- **Limit:** if the store refuses to list above the allowed folder, a table's log there stays unseen, since refusing
  would stop every load with narrow keys. A possible database there fails the load instead. Table files that someone
  copied without their log are ordinary files.
- **Test:** from `test_a_table_s_log_is_found_behind_any_number_of_keys` on, in test_objects_of_loads_and_exports.py.
