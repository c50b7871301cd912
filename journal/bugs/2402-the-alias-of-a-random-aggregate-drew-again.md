# 2402. The alias of a random aggregate drew again

- **Found** by the tester who tried other systems' public bug reports, a model, as a lead: `avg(random()) AS k ... HAVING k >
  0.5` gave rows under 0.5.
- **Cause:** an earlier fix kept all volatile aggregates apart, also the copy that an alias makes of its own call.
- **Fix:** in `volatile-aggregates-stay-apart.patch`, equal calls from one place of the text are one call.
- **Test:** "the alias of a random aggregate is that aggregate" in `tests/answers/volatile.sql`.
- **Cost:** none.
