# 7160: a written clone of a restored table loads lapsed objects

- **Found by** the tester of repairs, a model.
- **How it showed.** A table was restored to before a load, or created anew. Its clone got the saved rows, and then `ONLY_NEW` loaded
  their object again: 201 rows for 101. The table itself would have refused.
- **Cause.** A clone inherited only the objects that were barred at that moment, and not those that the next write would bar.
- **Fix.** A clone inherits all lapsed objects, and its source's note of which version's rows it has. Its own writes then bar them.
  `PUBLISH` also asks whether the clone was written before its load, for objects that lapsed after it was made.
- **Cost.** Such a clone needs `RELOAD` after its first write, as the table does. Its family's set of lapsed objects is larger.
- **Tests.** `test_no_load_through_a_clone_doubles_an_object` in test_publish.py, and test_random_repairs.py, whose model now restores.
