# CI in stages and lanes

## The problem

A run took 41 to 80 minutes on 32 cores, and two of the last four failed. Each began with empty caches, so it spent over 360
minutes of CPU on compiling and linting. Much of that ran [beside the tests](overlapping-checks.md), at idle priority, which
does not protect a virtual machine ([4521](bugs/4521-fault-runs-counted-too-few-queries.md)). The first failure ended the run,
so each further one cost another run.

## What changed

| Change | What was measured |
|---|---|
| `.deps` lies outside the clone | In a second clone, all 354 compilations of DuckDB were hits. So were a precompiled header and an object of the AddressSanitizer build. One build takes 0.3 GB of the cache, which is bounded at 10 GB |
| clang-tidy's passes are remembered | Two files took 22 s, and under 1 s the second time. A second clone found the first one's pass. Naming the passes of all 995 files takes 22 s with four jobs |
| Nothing compiles once a cluster runs | Not timed |
| The test that waits ten minutes has a lane of its own | It no longer takes one of the eight places |
| A side lane runs files that are no fault tests | Not timed by itself |
| A failed stage stops no other | Each of the nine stages was made to fail, with a stand-in for `make`. The run failed, and ended with that stage |

## Options

**The name of a pass.** The plan was to hash the preprocessed source. But that text lacks what some checks read: comments with
`NOLINT`, macros' definitions and repeated includes. So the name is a digest of the content of every file that the preprocessor
reads, which `clang-scan-deps` lists. A comment in a header therefore has its includers checked again, which is the safe side.
The files are hashed again after the check, in case one was edited meanwhile.

**The lanes.** Fault tests had eight places on 32 cores, and must not get less.

| Option | Verdict |
|---|---|
| Fault tests on 16 cores, the others on the rest | It halves their cores, and their half stands idle once they end |
| Fault tests alone, and then the others 24 wide | It is the calmest for them, but each phase waits for its longest file, and the others get a third of their CPU |
| One pytest-xdist with 16 workers | Up to 16 fault tests would run at once |
| The same eight places on all cores, fault tests first, and eight more on half of the cores for other files | Chosen |

So half of the cores are the main lane's alone. It shares the other half with eight test files, where it had shared all with 24
compilers of idle priority. That these two loads weigh the same on a fault test is a judgement, and was not measured.

pytest-xdist can neither pin a worker nor keep a file from it, so `tools/run_suites.py` starts a pytest for each file. That also
deletes each file's temporary folder as soon as it has passed, and gives the times by which the next run orders them.

## A test that was silently skipped

With `.deps` in root's home, `test_passing_limits.py` passed in one second. It runs its nodes as another user, who could no longer
read the program's libraries, and so it skipped itself. Only the printed times showed that. Its nodes now keep the right to read
files, and the runner prints every skip with its reason.

## A wrong guess

A new test of 82 cases took ten minutes, and I blamed the busy machine. Its fixture had a module's scope, but was parametrized
together with the cases, so pytest opened the database again for each. It takes 31 s now.
