# 7021: Publishing past a dropped column deleted another row

- **Found by** the tester who tried what users of other systems report, a model.
- **How it showed.** Both sides deleted one customer's sale, and the table dropped `customer_id`. `PUBLISH` took another customer's equal sale.
- **Cause.** A conflict was only a row that the table lacked, by its final columns.
- **Fix.** [Each commit's removed rows are compared](../conflicts-of-a-publication.md) by the columns that it had. A first fix refused
  whenever a column was dropped and both sides had removed any rows. It is gone, and different rows can be published again.
- **Tests.** `test_a_dropped_column_lets_it_take_no_other_row_for_one_that_both_have_deleted` in test_publish.py, and test_random_repairs.py.
