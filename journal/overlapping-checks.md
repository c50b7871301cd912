# Running the checks side by side

`make test` took 1,828 s on 32 cores, from an empty checkout. Its stages ran one after another, and the tests, which
mostly wait for clusters, took about half of that with most cores idle.

| Change | Gain |
|---|---|
| The slowest test files start first. pytest-xdist hands out files with few tests last, and ours are the slow ones: `test_bench` 184 s, `test_faults` 157 s, `test_single_faults` 125 s, of 1,828 s in all on a busy host | 400 s to 262 s on 8 workers, with 117 more tests. The first figure is from a busier machine |
| Clients and data are fetched during the build | 60 s |
| Linting and the sanitizer builds run beside the tests, in the idle scheduling class, on three quarters of the jobs | Below |
| The two sanitizers' fault runs go together | Not measured; one takes about 180 s |

The first arrangement linted and then built the sanitizers, both beside the tests. On an idle machine the build took
368 s, the tests 344 s with some unit tests missing, and lint 336 s; all 1,621 Python tests passed beside it. The
sanitizer builds were then alone, and unfinished when the run was stopped at 1,080 s. So they now come first, and lint
runs beside their tests. We estimate 1,200 s for that order, and have not timed it.

Not done: more pytest workers, since the compilers are now the longer lane, and more clusters at once would only risk
timeouts. `nice` would not do in place of the idle class: Varve runs its own long scans at nice 19.
