# COPY's formats, and files as people save them

## One reader for all text

PostgreSQL's text and binary formats are rewritten as CSV on the coordinator's disk, and then take the path of any CSV
file. So the exact casts, the search for the first bad value and the parallel scan exist once. DuckDB's reader could split
the text format directly, with no quote character, but not a delimiter that a backslash escapes; that was not built. The
price is a second copy of the input and one thread for the rewrite.

Output rewrites the `DataRow` messages that a query already makes, so a value is spelled the same in both, and `COPY TO`
has a result's backpressure for free. It sent 4.9 million rows of 14 columns in 3.3 s of CPU as CSV, and 2.3 s as binary.

## What went wrong without a word

Each of these was found by a round trip through `COPY TO` and `COPY FROM`, or by a test with a known answer, except the
last two, which were foreseen from DuckDB's own spellings.

| Input | DuckDB 1.4.3 gives | Remedy |
|---|---|---|
| `skip = 4` over a title with empty lines | No rows at all | The title is taken out of a copy; `skip` is always 0 |
| `new_line = '\r\n'` and `"a⏎b",c␍⏎,␍⏎` | One row, whose second value ends in the line break | The copy has only LF |
| An empty line in a file of one column, with `NULL 'x'` | The row is dropped | The copy has `""` |
| `"c\d"` with `ESCAPE '\'` | `cd` | The copy doubles the backslash |
| PostgreSQL's `\x00ff` for a `BLOB` | A zero byte and two letters | Read as hex. DuckDB's own `\x00\xFF` is refused |
| JSON with `\n` for a struct | Its own struct syntax, with other escapes | Valid JSON is read as JSON |

The second was our own wrong guess. Left alone, DuckDB takes the first line break for the file's line ending, even one
inside quotes, and then refuses the file. Telling it the true ending made a refusal into a misread.

## A bad value could end the coordinator

With three clients loading respellings of one file at once, the coordinator died of heap corruption, twice in a few hundred
loads. Our new cast code was suspected first. Valgrind showed the cause at once: DuckDB's `ClientContext` skips its
clean-up when it is destroyed while an exception unwinds, so it freed a query on which other threads still worked. Every
refused load takes that path. `LoadSession` now cleans up itself.

## What to load and what to refuse

74 respellings of one CSV file went into a typed table. With `varve load`, 42 gave the clean file's rows; 6 differed
because the variant had other content; 26 were refused, each with its line or column; none was misread. Two of the refusals
were not ambiguous and load now: `2 Jan 2026`, and a space before `true`. Still refused are decimal commas, thousands
separators, `01/02/2026` without a stated format, a total row, an extra column and a delimiter after the last name.

- **`,,,`** is an empty row to a spreadsheet and a row of NULLs to a database. Skipping it loses a row of one, and keeping it
  invents a row of the other, both silently. `varve load` refuses it and names the option. `COPY` keeps PostgreSQL's
  meaning, or it could not read its own output.
- **A title** is passed over only if the line below names columns of an existing table. For a new table, `name⏎Smith, John`
  could as well be one column with an unquoted comma.
- **A new table** takes a column with one odd value, such as `1,234.50`, as `VARCHAR`. The text is kept as it was.

## Reading from the object store

Objects are downloaded to the spool, not read in place by DuckDB: the loader reads a file up to three times (keys, rows, the
search for a bad value), and a `request_id` needs a digest of the content. A listing before and after, compared by size and
ETag, catches an object that was replaced between two ranges. The stand-in lists no ETags, so no test covers that.
