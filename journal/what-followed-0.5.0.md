# What was kept of the work that followed 0.5.0

## The problem

CI refused commit 77747ff7. It mixed fixes and gains in speed with six features, and the next release adds no features. Its single commits
are gone. Only its tree was left, which commit 4257e34c now has. That commit is in the history, but was merged with no effect.

## The options

| Option | Verdict |
|---|---|
| Take nothing | It loses four fixes, the record of the run at 20 billion lines, and the auditors of the fault tests |
| Take all, and switch the features off | It keeps 4,000 lines that nobody runs, some of them in the checks of rights |
| **Take the files that no feature touched, and single hunks of eight others** | Chosen |

## Taken

- Fixes: [conflicts by rows](conflicts-by-rows.md), a late write to [the query history](query-history.md), `PUBLISH` past a dropped column, a
  failing constant beside a row policy, a new log's first time, and samples in a full store.
- Speed: [catching up](catching-up.md), [the choice](choice-at-rest.md), [the marketplace's profile](profile-of-the-marketplace.md),
  [the dearest shapes of `tools`](dearest-of-tools.md) and [pulling from busy peers](pulling-from-busy-peers.md).
- Tests and records: [the auditors](auditors-under-faults.md), [faults on real hosts](faults-on-real-hosts.md) and
  [20 billion lines](twenty-billion-lines.md).

## Left out

- Lending views, `SET ROLE`, SQL functions, `CHECK`, files in place, single sign-on, two secrets, renewed certificates, `deploy/`, and the
  refusal to drop a table under a view. Their journal entries are in 4257e34c too.
- **Derived files of up to 57% of a table, plus 3%.** That weakened the promise of a half. So a copy that comes out a little too large is
  dropped again, and is chosen narrower. The entries above measured layouts of 55 and 57%, so their gains may be smaller now.
