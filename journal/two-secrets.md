# Changing the secret and the certificate without an outage

**Problem.** In a trial of 0.4.0, changing the cluster's secret node by node stopped dashboards for 17 s, since nodes with
different secrets cannot talk. A renewed certificate was not picked up either.

## The secret

These options were weighed, and only the last was built.

| Option | Rounds of restarts | Why not |
|---|---|---|
| Send the first secret, and accept either | 3 | The order of the lines matters, and a skipped round is an outage |
| Try one secret, and connect again with the other | 2 | Every refusal costs a connection, and logs a false alarm |
| Read the file again, as for the store's keys | 0 | Open links would have to be closed when their secret goes, or a removed secret would stay a member. A restart does that for nothing |
| The client shows a mark of each secret, and the server picks one | 2 | Chosen |

The choice has to come before TLS, since the secret gives its key. It costs one more round trip for each new link. A mark is
an HMAC over both hellos, so it cannot be replayed, and a stranger still gets nothing from a server that was made from the secret.

`test_maintenance.py` restarts seven nodes twice beside two readers. No query is refused, and afterwards the old secret is.

## The certificate

A thread compares the files' content once a second. A signal would not reach a pod whose Secret has changed, and reading the
files for each connection would let a hung disk hold up logins. A connection keeps the certificate that it began with, since
SCRAM binds the login to it.

## The files for deploying

The linters pass files whose flags or metrics do not exist, so the tests also give each command line to the program, and look
for each rule's series on a new cluster. `varve_unexpected_fallbacks_total` appeared only with its first increase, which
`increase()` cannot see, so it now exists from the start. Nothing was run under a real systemd or Kubernetes.
