# A load never changes a value: what the first check missed

The exact cast compared what DuckDB's readers gave with what the table got. It could not see a value that had changed
before that, nor what a file says beside its values, nor a type that was guessed wrongly.

## Parquet: read it raw, then give it meaning

DuckDB cut `INT96` and zoned nanoseconds to microseconds, and made doubles of decimals of over 38 digits.

| Option | Verdict |
|---|---|
| Have the reader return `TIMESTAMP_NS` | Loses 9999-12-31, which Spark users write for "no end" |
| Turn such leaves into text, and reuse the text path | Exact, but `INT96` is Spark's default and would be parsed twice. Kept for wide decimals only |
| Return the stored bytes, and convert each leaf knowing its column's type | Chosen. No reader option is needed, since table files hold none of these types |

The footer becomes a `ValueForm` for each column, so nested values go the same way. Decisions that could go either way:

- An implied instant (Spark's `INT96`) goes into a `TIMESTAMP` column as stored, in UTC. Using the session's zone, as for
  a stated instant, would refuse the repeated hour of autumn, which loaded before.
- The older annotation `TIMESTAMP_MICROS` is an instant by the specification. Making new columns `TIMESTAMPTZ` for it
  changed a public file from a Rust writer, so it counts only if Spark wrote it or the column has a zone.
- Spark files without a version but with Spark's schema key predate 3.0, and so are Julian.
- Hive's `writer.date.proleptic` is not read: there was no file to check it against.

Partition values come from one function of `file_index`. A `SELECT` for each folder would have made a union of thousands.
A folder that the table lacks is left out with a notice, because `/data/env=prod/` loaded before and must still.

## Text: our own survey in place of the sniffer

The sniffer picks the first type that casts, and DuckDB's casts accept `0x2A`, `12E3` and `+44`. Checking its answer
would have been a third pass; the survey replaces two passes with one. Dates are tried with the load's own cast, so a
chosen type fits by construction.

- `2.10`: "text if zeros pad only some values" also catches prices such as `19.90, 5.5`. So a column is text only when
  two different texts are one number. That takes a grouping query, run only if padding and mixed lengths were seen.
  That left `1.10, 1.2` as numbers, and nothing tells those from `19.90, 5.5`. They are now text too, unless the column has
  a value that no version has: a sign, an exponent, a fraction such as `.05`. One price in ten has the last, so only a
  short, hand-typed price list pays, with a notice. `DECIMAL` was rejected: it turns `1.2` into `1.20`.
- `2.000`: refusing every such number would refuse weights. It is refused only if nothing in the file proves a decimal
  point and something suggests thousands. A look at the bytes spares nearly all files the second parse.

## Wide loads

Dictionaries that start small mended Parquet. CSV still failed at 1,000 columns with 120 MiB: each step of a query
allocates 32 KB a column, mostly never touched. Reading slices of columns would parse the file once for each. So the
limit rises by the untouched chunks while such a load runs, and wide loads take turns.

## Loaded before

Fingerprints are for each file and table, in the catalog, so they outlive coordinators and survive regrouping of files.
It is a notice and no refusal: two days' files may be equal. The partition is part of the fingerprint for that reason.

## Found on the way

- JSON for a struct took its numbers through doubles. The test for that failed one time in six, which I first blamed on
  the `HUGEINT` cast. DuckDB's cast from JSON left strings of over 12 bytes in a freed arena.
- `UINTEGER` had a second fault beside the 33-bit deltas: a first value of over 31 bits.
- A splice would have copied such old chunks into new files, so it encodes them again.
- Of 74 ways in which people save one CSV file, one was silently misread: a space after each comma. Rows of only
  delimiters, titles above a new table's header, and `1,200` stay refusals or notices that name the cause.
- A second pass found that DuckDB's own spelling of a struct could lack or repeat a field, where JSON was refused, and that a
  Parquet map could repeat a key. Both are refused now. The check of maps makes a value of each key; that was not timed.

## Cost

The coordinator's CPU seconds for 1.5 million rows of 6 columns, three runs each, alternately, on a busy machine.

| Input | 0.1.0 | Now |
|---|--:|--:|
| CSV | 1.66 to 1.76 | 1.60 to 1.70 |
| CSV, for a new table | 3.43 to 4.29 | 3.15 to 3.51 |
| Parquet | 0.75 to 0.93 | 0.66 to 0.94 |
| Parquet with `INT96` and checksums | 0.71 to 0.97 | 0.76 to 0.85 |

The ranges overlap, so this shows no cost and no gain.
