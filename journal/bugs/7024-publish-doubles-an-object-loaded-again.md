# 7024: `PUBLISH` doubled an object that both sides had loaded again

- **Found by** the tester of versions and rights, a model.
- **How it showed.** A table and its clone both loaded an object that the table had had before, and `PUBLISH` succeeded. It did too if the
  table had forgotten the object since.
- **Cause.** A second load of an object left no trace in the record, and only the records' present entries were compared.
- **Fix.** Each load now supersedes the object's entry, which takes no lasting room. `PUBLISH` compares all loads since the clone was made,
  forgotten or not. It also passes on what the clone has forgotten, so a job that always loads through a clone frees room.
- **Not mended.** A second load that 0.5.0 committed has left nothing to find.
- **Tests.** `test_no_load_through_a_clone_doubles_an_object` and `test_the_table_s_job_goes_on_from_what_the_clone_has_recorded` in
  test_publish.py, and test_random_repairs.py.
