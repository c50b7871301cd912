# 402. A text parameter became a number because another needed one

- **Found by** the tester of clients, a model.
- **Shown:** `concat($1, '/', day - $2)` stored `42/...` for `0042`. `date_part($1, day - $2)` was refused.
- **Cause:** all parameters that were open when binding stopped got the same guess.
- **Fix:** once a number has served, it is taken back from those that can be text, by halves. If no one guess suits all, or
  only NULL does, they are guessed singly (src/sql/parameters/signature.cpp).
- **Not chosen:** always guessing singly, which would use up the attempts on a long list of parameters.
- **Cost:** such a statement is bound a few more times.
- **Test:** `test_answers` in tests/integration/sessions/test_parameters_together.py.
