# A refusal failed the Parse of a named statement

- **Found by** the tester of clients, a model.
- **Shown:** psycopg's pipelined query got `26000` for good after one `53000`.
- **Cause:** a refusal answered a lone request's first message, and an error while describing was always blamed on the Parse.
- **Fix:** a refused request that names its statement is parsed on a control thread, and gets its error afterwards. Once a Bind
  has come, only a fault of the text fails the Parse.
- **Left as it was:** a client that only prepares, with no Bind, takes any error to mean that the name is free. So its Parse still
  fails, as PostgreSQL's does at a cancel. **Cost:** such a refusal takes a parse.
- **Test:** `ARefusalKeepsTheNameOfAStatementThatIsBoundAtOnce`.
