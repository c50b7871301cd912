# Random queries against plain DuckDB

Varve claims DuckDB's answers, and one wrong answer had already passed the unit tests: the scanner wrote a NULL into a
validity mask shared with a Parquet dictionary. `tests/differential/` looks for more, through the PostgreSQL port.
