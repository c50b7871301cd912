# 3513. A reader's schema stands in under a policy's view

- **Found by** the tester of the last fixes to access and loads, a model.
- **Shown:** a policy read a view with `has_schema_privilege('hr', 'CREATE')`. Once `hr` was dropped, a reader created her own
  and saw all rows. 0.3.0 has it too.
- **Cause:** the fix of bug 3000 notes a schema only while a policy is bound, so the view has no such note.
  Its neighbours leaked too: `to_regnamespace` and `to_regclass`, and a `regclass` in a view of the dialect `duckdb`.
- **Fix:** one rule, in src/sql/bind/named_objects.cpp. Under a policy, a table or schema whose name is in quotes must be no
  younger than the text that has it. A view is dated by its creation, which holds for those of 0.3.0 too, and a condition has
  one date in place of a note for each schema. A new policy that names what does not exist is refused.
- **Not covered:** a name that is computed, as from `current_user`, means whatever has it, since it differs by reader.
- **Test:** in tests/integration/access/test_exchanged_names.py, `test_no_namesake_stands_in_however_a_name_is_written` beside it,
  and the sample `returned` in tests/stored_formats.
