# Mending DuckDB: patches and a full build

## The problem

Most known wrong answers were DuckDB 1.4.3's own, and no upgrade helps: 1.4.4 fixes 3 of 96, and 1.5.1 fixes 22 and comes
without the internal headers that Varve uses.

## Options

| Option | Judgement |
|---|---|
| Rewrite plans around each fault, as 0.1.0 did | Cannot reach casts, aggregates' states or operators, and hides a cause instead of mending it |
| Put patched files ahead of the prebuilt library | Two files took 14 s in the feasibility trial. But the order of intervals and the checks of casts are inline code, and a caller that was not compiled again would silently keep the old meaning. Not built |
| **Build all of it, with one patch for each cause** | Chosen, by that argument rather than by a race between the two. There are 114 patches, each with its reason and its test |

The library is static, built once with `-O2` for AVX2, and shared by the sanitizer builds. Fused multiply-adds are off, since they
would change the last digits of results. ICU stays conda-forge's.

## What it costs

- About 40 CPU-minutes. A cold `make build` on 32 idle cores went from 125 s to 285 s, with Varve's own growth in between. All
  tests on two cores will probably take over 90 minutes; that was not tried.
- A patch to a widely included header compiles nearly everything again, so patches keep to source files where they can.
- No loss of speed was seen: on a busy machine TPC-H took 9.7 and 12.0 s of CPU, against 12.0 and 10.2 s for 0.1.0. `-O3`,
  link-time and profile-guided optimisation were not tried.

## What went wrong

- The source package holds files that are not meant to be compiled (`extension_util.cpp`, `utf8proc_data.cpp`), and its switch
  for leaving out the HTTP client does not build.
- I took the prebuilt library out of the environment, and only a fresh one showed that the package's licence files came from it.
- Linking statically broke the ThreadSanitizer filter, which went by the library's name ([fault-harness.md](fault-harness.md)).

## One patch for each subject

By 0.5.0 there were 367 patches, and 46 got their order from names such as `zzzz-`. They are now 31, by subject, with a `series` file.
Each former patch is a `Change:` at the head of one, under its old name less the `z`s. All 420 patched files kept their digests.

Moving patches past each other would have conflicted wherever two touch the same lines. So the tool weaves each file: every line knows the
subject that adds or removes it, and any order of subjects can be written out. Lines that one patch added and a later one removed are gone.
The price is that a hunk no longer belongs to one cause, and that only the whole series is known to compile.
