# 100. A view's past could expire before its tables' did

- **Found by** a reader of the manual, a model.
- **Shown:** A replaced view could not be read at a version that its table still had.
- **Cause:** Views had the default retention.
- **Fix:** A view's options name its sources, and each round of collection gives it the longest retention among them,
  also through other views. The first fix copied that at creation, and so missed a later raise. Copying it at the drop
  would miss a raise after that. The longest retention in the database would let one table fill the limit of 100,000
  with replaced views.
- **Cost:** A look-up for each source in each round. Views of earlier releases name no sources, and keep the default.
- **Test:** `test_a_view_keeps_its_past_as_long_as_its_tables_do` in tests/integration/queries/test_view_meaning.py.
