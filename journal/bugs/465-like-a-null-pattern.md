# 465. LIKE with a NULL pattern matched every row

- **Found by** a tester, a model, from public reports.
- **Shown:** with the pattern as a subquery's constant, a `DELETE` emptied its table. `NOT LIKE` matched too.
- **Cause:** there were two. The optimiser made `IS NOT NULL` of such a `LIKE`. And a call is bound again when its plan
  is shipped, by when the argument is a constant; `LIKE` then took NULL for the text 'NULL'.
- **Fix:** pattern-bounds-keep-their-meaning.patch and reread-calls-keep-null-arguments.patch, which holds for all
  functions. Afterwards 639 calls with such a NULL in each place agreed with and without the optimiser.
- **Test:** tests/answers/patterns.sql.
