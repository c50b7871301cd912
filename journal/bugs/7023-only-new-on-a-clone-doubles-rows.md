# 7023: `ONLY_NEW` on a clone of a rebuilt table doubled its rows

- **Found by** the tester of versions and rights, a model.
- **How it showed.** After a rebuild by renames, `ONLY_NEW` got `55000` on the table, but loaded every object again into its clone.
- **Cause.** A clone got its source's record of objects, but lapsed objects go by the names of a family, and the clone has another name.
- **Fix.** Making a clone adds what is barred for its source to the lapsed objects of the clone's name. Asking the source's family at each
  load was considered, but a rebuilt clone no longer knows its source. An entry now also notes that `ONLY_NEW` found it new, and `PUBLISH`
  judges such an object again for the table, which may have been written since.
- **Cost.** Making a clone reads the records of its source's family once. Each such object takes 32 bytes for each clone's name.
- **Tests.** `test_no_load_through_a_clone_doubles_an_object` in test_publish.py, and test_random_repairs.py.
