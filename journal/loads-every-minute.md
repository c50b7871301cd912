# Loads that run every minute

## Problem

A repeated `COPY` added its objects again, with a notice, so a job had to keep its own list and could not commit that with
the rows. JSON lines and zstd were refused, and one bad row stopped a feed.

## The record of objects

Only the last of these was built.

| Option | Against |
|---|---|
| The fingerprints behind the notice | They need the content, and the oldest of 250,000 drops out, which would be a silent reload |
| The highest key or time so far | An upload that ends late is never loaded |
| A hidden table | Each restore, clone, grant and rename would have to handle two tables |
| **Sorted runs in the catalog, 32 bytes an object** | Hashes cannot be listed, and every coordinator and replica holds up to 128 MB |

Each entry has its version, so a clone shares its source's runs up to a version, and a restore adds the difference. The
commit checks that its objects are still new. A single statement that loses lists again. Older commands have no such
field, so they replay as before.

- **`TRUNCATE` keeps the record.** A staging table is loaded, merged and emptied each minute, and would otherwise get
  everything again. A full refresh needs only a plain `COPY`.
- **`CREATE OR REPLACE ... AS` keeps the record.** At first it did not. But that is how a column's type is changed,
  and the next minute's load then added every object again (bug 1581).
- **A replaced object is left out** if its content is the same, since a producer's repeat can change the ETag alone (bug 2123).
- **A plain `COPY` records too,** since a backfill comes first. It worked before, so a full record must not refuse it. It
  leaves a gap, for which `ONLY_NEW` gives `55000` until `MARK_LOADED`.
- **Wrong guess:** I first let a `COPY` forget whatever its pattern did not match. One typo would have reloaded the table.
  So an entry has 40 bits of its pattern's hash, and only that pattern can forget it.

## JSON lines and bad rows

JSON lines become CSV, as PostgreSQL's formats do, so numbers keep their digits and the exact casts exist once. One thread
rewrites a file, and does so twice if a key first appears after the first line. Of 50 respellings of one file, 32 gave its
rows, 8 had other content on purpose, and 10 were refused with their line. None was misread.

With `REJECTS_TABLE`, a file is read first for its bad rows, which the load's scan then passes over. A CSV record that is
malformed and spans lines still fails the load: after a stray quote, nobody knows where the next row starts. So does a row
of over 2 MB. Trying the plain load first would spare clean files the extra reading; that was not built.

## Times

`varve load` of one file of six columns, on three cores shared with compilers; seconds, best and worst of three.

| Input | 1,000 rows | 2 million rows |
|---|--:|--:|
| CSV (85 MB) | 0.05 | 1.2–1.4 |
| With gzip; with zstd | 0.04–0.07 | 1.4–1.5; 1.1–1.2 |
| JSON lines (176 MB); with zstd | 0.05–0.06 | 3.0–4.3; 4.6–5.2 |
| CSV with the file's name | 0.05 | 1.7–2.0 |
| CSV with `REJECTS_TABLE`: clean; 0.1% bad | 0.05–0.07 | 2.7–3.1; 4.4–5.0 |

`ONLY_NEW` took 0.02 to 0.03 s for one new object among a dozen, 1.4 s for 4,783 new ones of one row, and 0.07 s to find none of
those new. Each run lists its whole prefix, of less than a million keys.
