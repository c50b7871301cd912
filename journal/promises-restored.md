# The promises of 0.2.0 that the shorter manual had lost

Each is in the manual again. Tests are under tests/integration unless a folder is given.

| Promise | Page | Test |
|---|---|---|
| Passwords are kept nowhere | security | `test_passwords_change_and_are_kept_nowhere` |
| A dropped user's sessions end | security | `test_a_session_ends_with_its_user` |
| An extra column fails a load | loading | `test_ignore_extra_columns` |
| An object that changes during a load | loading | `test_an_object_that_is_replaced_meanwhile_is_not_loaded` |
| A short result ends in an error | clients | `test_a_cursor_that_lost_rows_gives_no_more` |
| Repeats through any coordinator, failing alike | settings | sessions/test_request_ids.py |
| Objects that an earlier release loaded | loading | tests/stored_formats |
| Unfinished and canceled exports | loading | `test_an_unfinished_export_is_refused`, limits/test_waits.py |
| Checksums for the files of 0.1.0 | loading | tests/stored_formats/test_late_checksums.py |
| Waiting rows before a savepoint | settings | `test_rows_before_a_savepoint_outlast_a_silent_store` |
| Widening keeps values | schema-changes | `test_values_of_every_plain_type_survive_widening_and_are_listed` |
| Two backups, and a repeated restore | operations | store/test_backup.py |
| Process IDs, and late cancels | clients | limits/test_overload.py |
| A resize moves few files | warehouses | `GrowingMovesOnlyTheNewWorkersShare` in tests/unit |
| A worker's hanging disk | operations | `test_the_others_answer_for_a_worker_whose_disk_hangs` |
| A refused thread | limits | limits/test_passing_limits.py |
| Collected files leave caches | inside/cache | `test_caches_drop_the_files_that_are_collected` |
| Heavy work keeps a 32nd | warehouses | `FallsToItsFloorAndComesBack` in tests/unit |
| A lost coordinator's hold ends | writes | `test_loads_do_not_wait_out_the_hold_of_a_lost_coordinator`, new |
| `72000` names the oldest version | versions | `test_a_refusal_names_the_oldest_readable_version`, new |
| Encodings, `DateStyle` and `IST` | clients, settings, sql | sessions/test_client_encoding.py, `test_common_settings`, `test_zone_abbreviations_and_fine_intervals` |
