# Securing and reopening links

## The problem

Whoever can talk to a worker can read any table, so every link must be authenticated, and encrypted between hosts.
Workers come and go by the hundred, so there can be no step per node. On one host, encryption only costs CPU.

## Options

1. **Mutual TLS with certificates.** Needs an authority, issuing and renewal, for an identity that is only "a member".
   Not built.
2. **Our own key exchange and cipher framing.** Small, and the classic way to get it wrong. Not built.
3. **TLS 1.3 with a pre-shared key on every link.** One path, but it halves bulk throughput on loopback (below), and a
   node of another version would see only a failed handshake.
4. **A fixed hello in the clear, TLS with a pre-shared key if either end is off loopback, then an HMAC proof each way.**
   Chosen.

The hello has the protocol version, so any two releases can say clearly why they refuse each other. Both hellos go into
the TLS key and the proofs, so changing one fails the link, and a recording cannot be replayed. Each end decides from
its own socket whether to encrypt, so the other cannot talk it out of that. All records have fixed sizes: there is no
length for a stranger to choose. Someone who poses as a node can test guesses at the secret offline, which is why one
under 32 characters is refused.

A mistake: the first version turned on certificate checks at both ends, so that no certificate could stand in for the
key. Set on the server, that failed every pre-shared-key handshake, and only the client needs it. The link tests all
passed, since they stay on loopback. So the handshake's tests force encryption and inspect the bytes through a relay,
and a whole cluster is tested in a network namespace, off loopback.

## Measured

`net_bench 127.0.0.1` and, in a network namespace, `net_bench 198.18.0.1` (`make build TARGET=net_bench`). Three
interleaved runs on a 32-core virtual machine that was compiling at the same time (load average 24).

| One link | In the clear | TLS (AES-128-GCM) |
|---|---|---|
| 1 MiB messages | 1,620-2,000 MiB/s | 790-960 MiB/s |
| 100-byte messages | 7.3-7.6 million/s | 6.7-8.6 million/s |
| Median round trip, from and to a thread outside the loop | 51-191 µs | 178-200 µs |

Small messages are copied into shared writes, and TLS makes no difference to them that this noise would show. A round
trip wakes four threads. Writing from the sender's thread would save one, but only without TLS, and was not built. A
node's links share one loop thread, so encrypted traffic tops out below 1 GiB/s a node; large shuffles may need more
loops.

## Reopening after a partition

A connection attempt that is waiting out a partition goes on only when the kernel repeats its SYN. A short timeout alone
would never connect over a long round trip. So one patient attempt (3 s) runs beside fresh ones, 200 ms apart. With
`net_bench HOST watch` in a network namespace whose packets were silently dropped, eight partitions each, healed at
different moments:

| | Link closed after | Open again after the heal |
|---|---|---|
| The patient attempt alone (`TryAfresh` taken out) | 6.1-6.2 s | 237-962 ms |
| With fresh attempts (shipped) | 6.1-6.2 s | 37-191 ms |

A partition shorter than 6 s closes nothing, and traffic resumes with TCP's next retransmission.
