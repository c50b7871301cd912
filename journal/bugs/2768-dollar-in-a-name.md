# 2768. `varve sql` took `a$b$` for the start of a quote

- **Found by** the tester of loads and clients, a model.
- **Shown:** it split a script in the wrong place, which gave a syntax error.
- **Cause:** a name ended at its first dollar sign.
- **Fix:** it goes on, as in PostgreSQL. An `E'..'` that continues on the next line is still read as two strings.
- **Test:** `ADollarSignWithinANameOpensNoQuote` in tests/unit/cli/statement_splitter_test.cpp.
