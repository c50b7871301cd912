# Fuzzing, transaction size and what the grants missed

## Fuzzing without a second full build

A whole build with clang and libFuzzer is about 300 files, most of which include DuckDB. So only some 35 files that parse
are instrumented, and linked with the ordinary g++ libraries. That needs `NDEBUG_SANITIZER`, since Abseil's tables
otherwise have another layout under AddressSanitizer. The price: a fault in other code shows only if it crashes. Seeds
come from the writers at run time, so no stored corpus goes stale with a format; only findings are kept.

All four findings came within 8 s, and all were in bytes that come from our own nodes. The parsers of clients' bytes had
none.

| Target | Finding | Fix |
|---|---|---|
| `shuffle` | A stream of text with width 0 passed the length check and was read past its end | Check widths, and list lengths against their entries' stream |
| `batch` | DuckDB's `Vector::Deserialize` trusts counts and list offsets | Our own reader of the same bytes. A checksum would have hidden the crash from the fuzzer, but not from a node with a bug |
| `checkpoint` | A bad zstd frame under a right checksum stopped the process | `XX001`, like other damage |
| `cache_entry` | A damaged size in a file's name was allocated. `bad_alloc` is no `Error`, so the entry was never dropped | Compare with the file's size first |

One timeout in `pg_parameter` was the host running out of memory: the input takes 0.4 s in a new process.

## Transaction size

Each statement used to copy the staged write and apply all of it again, to get a view that was all or nothing. A limit
low enough for that, a few thousand statements, would have been below real use. Now the draft is kept and grows, and is
rebuilt only after a refusal or a rollback to a savepoint. Staging 2,000 and 4,000 `TRUNCATE`s in one transaction took
0.78 and 2.04 s, and now takes 0.07 and 0.09 s; 100,000 take 1.15 s (one run each, on a busy shared host). A view still
copies one entry for each table that the transaction has touched.

## Grants

`test_no_result_error_or_hint_shows_an_unreadable_table` tries some 50 statements, and none leaked: the restricted
snapshot is below all of them, reuse included. The two leaks were in what does not pass through a snapshot:

- `COPY` refused the database's own folder but not a backup in an allowed one. Table files are now known by their keys,
  whose folder is a hash of the name, so a user's file is not mistaken for one.
- `sys.queries` matched users by name, and so showed a dropped user's statements to a new one of that name.

`ALTER TABLE ... SET (retention)` and `DROP` in one transaction kept the old retention, so files could go earlier than
asked. The model test had the same mistake as the code.

## The stand-in store beyond loopback

Giving it TLS would need a certificate that every node trusts, for a server that only trials and tests use. It refuses
instead, and the tests in private network namespaces pass `--unencrypted`.

## The fault harness on MinIO

Two runs of `python -m tests.faults.run --minio --seed 1`, with the same binary, on a busy shared host:

| Run | Operations | Breaches |
|---|--:|---|
| While other work ran the host out of memory | 4,475 | 46 of availability, and 1 version readable past its retention. No wrong answer or lost write |
| With 46 GB available at the start | 9,889 | None |

In the first, MinIO did not answer and nothing committed for 128 s, while builds on the same host stood still too. Versions
age only by rounds that reach the log, which would explain the late expiry. The second run was made once, to test that
explanation; it fits, but does not prove it. The harness excused only 4 s, because it notes only stalls of its own process.

A later run, `--minio --seed 3`, on a host with twice as many runnable threads as cores, had no breach in 7,185
operations and 2,933 versions.

## A second round of fuzzing

The loader had gained parsers of its own, and the fuzzers no longer linked, which nothing noticed: only the replay of
their inputs is among the tests. Five new targets cover CSV files, loaded values, Arrow's schema, settings and the
stand-in's requests. All 19 ran for 180 s without AddressSanitizer, and then for 150 s or more with it. `csv_file` is
slow, at 300 inputs a second, so it got the least far.

One finding, in `text_value`: DuckDB counts the entries of a map's text before it reads them, and cast all that it had
counted, even if malformed text had stopped short. The unwritten entry crashed the cast to `DATE`.

## Encodings at the edge

ICU's callback that stops at a missing character lets invisible ones, such as U+200B, vanish, so we have our own. `COPY
FROM` hands the session's encoding to the loader, which already converted files. Its binary format would need each
column's type at the edge, and is refused instead.
