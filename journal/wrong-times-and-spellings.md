# Wrong times and spellings

Some thirty reported wrong answers in dates, zones, syntax, JSON keys and maps. Reading each faulty function whole found
more than the reports did. Afterwards about 800 expressions, each in four zones, were held against PostgreSQL; what still
differs is at the end.

## Found by reading

- The cast from text to `TIMESTAMPTZ` kept one row's zone for the rest of the batch, just as `strptime` did. This one
  changes loads: after one row with a zone's name, the following rows without one were off.
- `'10:30:00 PM'::TIME` was 10:30, and `'0044-03-15 BC'::DATE` was AD 44: both suffixes were "ignored trailing text".
  Merely refusing trailing text would have turned them into errors, so they are read now.
- `'1 hour -00:30:00'` negated the hour too. `'01:00:00 ago'` was positive.
- `date_trunc('hour', ...)` moved *forward* in the hour that a zone repeats, and decades did before year 1.
- `TIMESTAMPTZ - INTERVAL '1 month 1 hour'` took the hour off first, unlike `TIMESTAMP` and PostgreSQL.
- JSON and structs cast to maps had the same unchecked keys as maps did.

A bad time parameter stored NULL, and a bad `as_of` meant version 0. One cause: ICU's casts reported success. Two lines
in the cast mend every caller, so Varve's callers got no checks of their own.

## `date_trunc` gives a `TIMESTAMP`

Keeping `DATE` for a `DATE` argument would break fewer programs, but `date_trunc('day', d) = '2025-03-31 09:00'` would stay
true where PostgreSQL says false. A type that depends on a constant's *value* also differs once the part is a parameter.

## PostgreSQL's spellings are a mode of the parser

DuckDB prints a four-byte float as `FLOAT`, and that is what the catalog stores. Changing the grammar outright would have
made every stored `FLOAT` column a `DOUBLE`. Rewriting the tree in Varve cannot tell `float` from `real`, and its visitor
misses places. So a thread-local scope, `PostgresSpellings`, is on for users' statements and off for type names and
DuckDB's own SQL. A field in `ParserOptions` is the usual way, but nearly every file of DuckDB includes that header.

Views are stored as text. New ones start with a comment that marks their dialect; unmarked ones are parsed without the
scope, and their `date_trunc` is cast back to `DATE`. A mark in the text needs no new field in the log or checkpoints, and
follows the view through every copy.

| Bare `NUMERIC` | Why not |
|---|---|
| `DECIMAL(38,18)` | Still rounds in silence, and a product of two overflows at 100 |
| `DOUBLE` | Loses digits past the 15th |
| Always refused | `round(x::numeric, 2)` is too common |

A cast therefore takes a type that holds every value of its operand. Where there is none (a column, or text that is no
constant) it is refused with the remedy.

Names of arguments are refused, not honoured: DuckDB has parameter names only in descriptions, and not for all overloads.
The binder cannot tell a name from other aliases, so the check is in the transformer.

## Zone rules

ICU 78.3 has tzdata 2026a; the environment's tzdata is 2026c. ICU can read a newer `zoneinfo64.res` from a folder, but
conda-forge has none and the package would need to find it. `tools/zone_rules.py` builds one from `tzdata.zi` with `zic`
and `genrb`, and it is linked in as ICU's first package. A test holds over 500 zones at 590 instants each against Python's
`zoneinfo`; on ICU's own rules it failed at Casablanca in September 2026.

The first fix for `BST` (Bangladesh, to ICU) was a list of Java's 25 three-letter names to exclude. The generated rules do
not have those names, so the list went. A short table gives the common abbreviations PostgreSQL's fixed offsets. `IST` is
refused: PostgreSQL says Israel, ICU said India. `GMT+0200` stays east, as JavaScript writes it.

## Left as DuckDB has it

- Adding a day that lands in a repeated hour keeps the earlier offset; PostgreSQL takes the later.
- `TIMESTAMPTZ - TIMESTAMPTZ` counts calendar days, so a day of 23 hours is `1 day`.
- Year 0 exists.
- Refused, though PostgreSQL reads them: `20260102`, `P1D`, a bare offset as a zone, a named zone in a `TIMESTAMP`.
