# 4553. A divisor that is declared as it was described keeps the quotient's fraction

- **Found by** the tester of the fixes to SQL, a model. 0.3.0 has it too.
- **Shown:** after JDBC's `getParameterMetaData`, `SET half = qty / coalesce(?, 2)` with a NULL or an untyped `2` stores 2 for a `qty` of 3.
  PostgreSQL stores 1.
- **Cause:** a parameter in arithmetic is described as `numeric`, so that no driver cuts its fraction. JDBC then declares that type, and a
  declared `numeric` divides with a fraction.
- **Tried, and taken out:** the session remembered each statement's text and which of its open parameters it had described as `numeric`.
  A `numeric` that was later declared there, and sent as text, was read as an untyped one. That mended every case of the tester's script,
  and broke others. The table has what pgjdbc 42.5.5 stored after `getParameterMetaData`.

  | The value is set by | `binaryTransfer` | PostgreSQL | Varve | With the attempt |
  |---|---|---|---|---|
  | `setObject(1, null)` | either | 1 | **2** | 1 |
  | `setNull` with the described type | on | 1 | **2** | **2** |
  | `setNull` with the described type | off | 1 | **2** | 1 |
  | `setNull(1, Types.NUMERIC)`, or `setBigDecimal` of 2 | on | 2 | 2 | 2 |
  | `setNull(1, Types.NUMERIC)`, or `setBigDecimal` of 2 | off | 2 | 2 | **1** |

- **Why it failed:** a proxy recorded what the driver sent. `setNull` with the described type and with `Types.NUMERIC` send the same
  bytes, and so does `setObject(1, null)` without binary transfer, yet PostgreSQL's answers differ. So while the description says
  `numeric`, no rule in the server is right for all of them. The attempt gave wrong answers to programs that name their types.
- **Fixed in 0.5.0** by [describing it as a domain](../trying-the-rules-that-fail-closed.md#bug-4553-behind-a-pooler). Before that, the connection
  remembered the description and refused a doubtful division, which left the bug open behind a pooler.
- **Tests:** `test_a_parameter_that_repeats_*` in tests/differential/test_sent_by_drivers.py, and `describedDivisor` in tests/clients/JdbcChecks.java.
