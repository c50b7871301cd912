# 316. A parameter that was an instant lost its offset beside a date

- **Found by** the tester of the core, a model. It came from the fix of bug 310.
- **Shown:** `$1::timestamptz IS NULL OR (d <= $1 AND ts <= $1)` deleted more rows than it did without `d <= $1`.
- **Cause:** a use as a `DATE`, a `TIMESTAMP_NS` or text made the binder forget the type, so each use read the text by
  itself. So did a use that it bound before the cast, as in a `WHERE` under `SELECT $1::timestamptz`.
- **Fix:** a parameter whose first use is that cast has the type before binding begins. One that met a `TIMESTAMPTZ`
  column first keeps it beside a `DATE` too.
- **Not chosen:** any cast deciding, which would break `$1 = '' OR z >= $1::timestamptz`; and keeping a column's type
  beside `TIMESTAMP_NS` or text, which would lose digits or the spelling. Each use still reads the text there.
- **Cost:** after such a cast, a comparison with a `TIMESTAMP_NS` gets `42804`, as it does for a typed constant, and a text
  column stores the instant's own spelling.
- **Test:** `test_an_instant_stays_one_beside_a_date_and_wherever_its_cast_stands` in
  tests/integration/sessions/test_sent_values.py, and `exactValues` in tests/clients/node_checks.js.
