# 4471. A bare NULL beside a time gets another type than in PostgreSQL (open)

- **Found by** the fixer of parameters, a model, among the neighbours of [4312](4312-a-computed-null-is-sent-as-text.md). 0.3.0 has it too.
- **Shown:** `day - NULL` is a `date` and `ts - NULL` a `timestamp`, where PostgreSQL has `integer` and `interval`. `span + NULL` is refused as
  ambiguous. Likewise `gcd(k, NULL)` is a `bigint`. The values are NULL, as they should be.
- **Cause,** by reading: PostgreSQL first tries the other operand's type for the NULL. DuckDB takes the cheapest overload.
- **Not tried:** a fix, which would change how every operator picks its overload.
- **Test:** two cases of `test_as_in_postgres` in tests/dialect/test_sent_types.py, expected to fail.
