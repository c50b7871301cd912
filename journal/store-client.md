# Timeouts, hedges and errors in the S3 client

**Problem.** One client carries 1 KB log slots and 300 MB files, to a store that may be slow, paused or cut off. A caller
must never take an error for "absent", because that would end the log early or read a table file as empty.

Figures are from `bench/micro/store.cpp` against the stand-in, on a busy 32-core EPYC virtual machine. The latency model
(median 27 ms, p99 114 ms) comes from the design's figures for S3, and was not measured here.

## Timeouts count silence

No fixed deadline suits both a slot and a large file, so an attempt ends when no byte has moved for a while. libcurl's own
low-speed limit has a granularity of seconds and cannot start a hedge, so each call drives a multi handle on the caller's
thread. That also needs no thread for hedges. The budget of 30 s is charged at most one timeout for each attempt: a node
that wakes from a long pause, or whose long upload breaks near the end, still gets its retries.

**A wrong guess:** that libcurl's count of uploaded bytes measures progress. With the store stopped by SIGSTOP, a 10 MB PUT
with a 1 s budget took over 20 s to fail. Apparently the socket's buffer had room for one more write after each timeout,
though too little to be reported writable. Now bytes count only if the poll saw a ready socket, and the whole pause test
takes 3 s instead of 25.

## Hedging at the 95th percentile

20,000 reads of 64 KB on 64 threads, two runs:

| | p99 | p99.9 | Requests per read |
|---|---|---|---|
| Not hedged | 116, 113 ms | 186, 175 ms | 1.000 |
| Hedged | 100, 103 ms | 130, 135 ms | 1.051 |

The gain at p99 is modest, because a log-normal tail is thin. But a cold query waits for the slowest of hundreds of reads,
which is about p99.9, and a dead connection costs one hedge delay instead of a 2 s timeout.

A fixed delay would be wrong for either MinIO next door or S3, and would double the load on a store that is slow because it
is overloaded. So the delay steps up after each hedge and down by a nineteenth of that after each other read, which settles
where 5% are hedged, with no histogram. HTTP/2 is off, or the hedge would share the slow connection.

## What libcurl does on its own

- It sends a request again when a kept connection closes without a reply. A conditional PUT can so get a 412 from its own
  first copy. That is why `Create` has no outcome "exists", only "created" and "unsure".
- It refuses to sign a request with `CURLOPT_PATH_AS_IS`, and without that it resolves `..` in a path. The plan was to pass
  any key through; instead the client refuses keys with `.` or `..` segments, as they could reach outside the prefix.

## A lost reply to the last step of a multipart upload

The retry gets `NoSuchUpload`, which is also what a store says that has lost the upload. Checking the object's size would
not prove whose bytes it holds, so the client uploads the file again. That is rare, and the same code handles a restart of
the stand-in.

## A thread that waited for its own keys

A replica runs a guard before each write, which may ask the store. The request for a role's token is a PUT, so it ran the guard too, whose GET waited for the keys that
its own thread was fetching. After a stall that spanned half of the keys' life, all replicas hung for good, and `/health` said nothing. Three rules end that kind: keys
are fetched outside any guard, no request waits over 3 s for another's keys, and a replica without an answer from the store for 15 s is unhealthy. A thread of
its own for the keys was not chosen, since every short-lived client would start one.
