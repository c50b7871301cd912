# One rule for CSV's stray quotes

Two lone quotes, such as ditto marks, have the bytes of one value that holds the rows between them. The loader told the
two apart by the table's types, like numbers, spaces after commas and how often the file quoted. Each fix either joined
rows elsewhere (bugs 327, 392, 429, 445) or refused valid files with no flag to load them (377, 443, 451).

| Option | Joins rows | Valid files that need a flag |
|---|---|---|
| More guesses | Whenever a file passes for a writer's | Some, and nobody can say which |
| RFC 4180 and a notice | Always | None |
| One line for each row, unless told | Never | All with a value of several lines |
| Refuse where there are two readings (chosen) | Only if no line between the quotes is a row, and the first or last is malformed too | Those whose lines have a row's width |

The rule only counts delimiters, in the fields that the scan has split anyway. That removed a serial pass over the file.

- `FORMAT csv` is PostgreSQL's format, and must read back what `COPY TO` writes, so it states the first reading.
  `MULTILINE auto` gives it the rule.
- The second reading is no "no quotes at all", which would break `"fig, dried"` in a file that also has ditto marks.
- Judging each value alone was not enough: in `"a,b,c,d`, `e,f",g,"h`, `i,j,k",l`, three rows pass for one with two
  values. So a record is also refused if each of its lines is a row. The header is judged too, as it can swallow rows.
- The cost is highest in narrow files. With one column, nearly any value of several lines needs the flag; with two, so
  does `1,"5 Oak St` before `Reno, NV"`. A quoted header no longer spares a file.

## Speed

Seconds to load 3 million rows of four columns, in four alternating runs on three cores of a busy machine:

| Text | 0.2.0 | The rule |
|---|---|---|
| No quotes | 1.07 to 1.65 | 1.07 to 1.49 |
| One quoted field a row | 1.32 to 1.69 | 1.40 to 1.62 |
| One value of two lines a row | 1.40 to 1.90 | 1.29 to 2.57 (the others up to 1.64) |

The last was about a tenth slower in every run until records with too few delimiters for two rows skipped the check.

## A second reader, a model

- Of 2,500 random files with stray quotes, `FORMAT csv` read 889 as PostgreSQL did, and both refused 1,527. Varve alone
  refused 84, for a quote in the middle of a field that is not closed on its line. A last line of `\.` is the one other
  difference found: Varve takes it for the end marker.
- Six ordinary addresses and notes all loaded without a flag among 4, 6 or 10 columns. Among 3, four did, and among 2, three.
