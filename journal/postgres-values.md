# Values for PostgreSQL clients

Drivers choose a decoder by type OID, and then expect PostgreSQL's exact spelling. The cheap way, casting every column to
`VARCHAR` in DuckDB, differs for booleans, blobs, infinities, BC dates, intervals and lists, and gives no binary form.

The encoder casts a column once to one of 17 plain types, flattens it, and writes cells through one function pointer.
On one core of a busy machine it made 6.6 million rows a second as text and 11.6 million as binary (a bigint, a date, a
short string, a decimal and a double; best of ten runs over one chunk), so it was left at that.

78 values were sent through PostgreSQL 18.6 in both formats, and its bytes are the test's expected output and also its
input for parameters. That and three zoned timestamps showed where trusting DuckDB's casts was a wrong guess:

| DuckDB 1.4.3 | Effect | Now |
|---|---|---|
| Prints Berlin's offset in 1800 as `+00:53`, but the time of day for `+00:53:28` | The text names an instant 28 s off | We print the offset as local time minus UTC |
| Refuses the interval `-1 mons +3 days` | A client could not send back what it had received | The plus sign is dropped |
| Refuses `1E-7` as `DECIMAL(7,7)` | Python's small decimals failed | The width covers the digits before the exponent too |

Nanosecond timestamps go out in microseconds, since the binary form holds no more. Sending them as text would keep the
digits, but every timestamp column that pandas wrote would then arrive as strings. Lists of lists go out as JSON, because
PostgreSQL's arrays must be rectangular.
