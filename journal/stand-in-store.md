# The stand-in store

**Problem.** Tests and benchmarks need an S3 with latency and faults, which MinIO does not offer. The log's safety rests on
it, so it must be as strict as S3 about durability. It also shares cores with the benchmark.

## Durable before visible

The usual "write, sync, rename, sync the folder" lets a reader see the object between the last two steps. A replica could
then apply a log slot that a power loss takes back. So readers go through an index in memory, which a writer updates after
the last sync, while it holds a claim on that one name. The claim also makes a conditional PUT atomic. A start syncs the
folder first, in case its predecessor was killed between the two steps. Tests cover SIGKILL under load. Power loss rests on
this order of system calls, which was checked with strace.

## Files named by hash

Keys as paths would need care for `..`, 1,024-byte keys, NUL, and `a` beside `a/b`, and listing would walk folders. So a
file is named by the key's SHA-256 and holds its key, and lists come from the sorted index. The price is opening every file
at the start: 0.24 s for 20,000 objects in the page cache. For millions, the index would have to be saved. A file that
cannot be read stops the start, since serving without it would report a stored key as absent.

## CPU

Latency is a timer in a coroutine, and bodies leave by `sendfile`. At first every request ran on a pool of disk threads, on
the guess that a change of threads costs 10 to 20 µs. Measured with `bench/micro/store.cpp`, 64 KB reads on 8 threads, one
run each on a busy 32-core EPYC virtual machine:

| A GET runs | The stand-in's CPU per read | Reads a second |
|---|---|---|
| On the pool, holding the claim (commit 8a8b160) | 230 µs | 13,400 |
| On the connection's own loop, without the claim | 94 µs | 29,400 |

All those reads were of one object, so the claim is part of the difference. With 27 ms of latency and 1,800 reads a second,
where threads sleep between requests, it is 360 against 265 µs. The price is that a read from a cold disk holds up the other
connections of its loop, of which there are four at most. Writes stay on the pool, since they wait for syncs.

Uploads cost about 3 ms of CPU per MB: the SHA-256 of the signed body, and one more copy to join the parts. Unsigned bodies
would be cheaper, but then nothing would notice a table file that was damaged on its way.

`sendfile` raises SIGPIPE when the client has gone, as the loser of a hedge has. Blocking the signal on the loops' threads
looked tidier than ignoring it for the whole process, but left it pending. Under AddressSanitizer the pause test then
failed in 2 of 32 runs, and a trace showed the pending signal killing the store later. It is now ignored.

## Not built

Sharding keys over several hosts. One stand-in served 6 GB/s of 4 MB reads over loopback, so the first limit on a larger
test will be its host's network and disk.
