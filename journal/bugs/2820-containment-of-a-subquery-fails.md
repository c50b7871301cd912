# 2820. `@>` and `extract` of a subquery got `XX000`

- **Found by** the fixer of the dialect, a model.
- **Shown:** `tags @> ARRAY(SELECT ...)` and `extract(month FROM (SELECT ...))`
  failed with "Cannot copy BoundSubqueryExpression".
- **Cause:** these rules copy that operand, and computed it once only if it was large or random.
- **Fix:** an operand with a subquery is computed once too, by every such rule.
- **Test:** tests/dialect/cases/rare_spellings.sql.
