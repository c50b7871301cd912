# 7080: `PUBLISH` missed a conflict if one side shifted a column

- **Found by** the tester of leads, a model.
- **How it showed.** A clone ran `SET day = day + 1` on five equal payments, and the table deleted the third. `PUBLISH` succeeded, the
  deleted payment came back, and another went.
- **Cause.** The clone's changes were netted by value before conflicts were sought, and the table's own changes were never read.
- **Fix.** See [the design](../conflicts-of-a-publication.md), which also has the cost.
- **Tests.** `test_a_row_that_comes_to_equal_another_hides_no_conflict` in test_publish.py, and test_random_repairs.py.
