# DuckDB's later fixes

DuckDB has gone on since 1.4.4, and most of its fixes come with a regression test. So its tests are a list of faults that
Varve may still have.

## Method

The history was read up to its commit cab8beba, of 31 December 2026. Of the test files under `sql`, `issues` and `optimizer`
that were added or changed since 1.4.4, those for fuzzing, crashes, security, storage, indexes, files and settings were left
out. The new queries of the other 2,992 were sent to a cluster of two workers, in the dialect `duckdb`, with loops cut to
their first few values. 10,906 queries in 1,342 files gave rows that could be compared, as text and in any order, with
numbers to five digits. A query that Varve refuses was passed over. 235 files showed a difference, an internal error or a
lost node, and a model judged one query of each, or two. What looked like a fault was tried again with data of our own.
Nothing of those tests is in this repository.

That misses faults that need a file, a setting or a long loop, faults of row order, and fixes without a test.

A second run took 3,494 files, whole, and also looked at statements that should fail and did not. A model judged up to three
differing queries of each file, and up to three more once differences of mere spelling were left out. Files for storage,
catalogs and transactions were again left out.

Release 1.4.5 was not taken. Its 31 commits to the parts that Varve compiles were read by their titles and files, and mostly
concern storage, indexes, Arrow and secrets. Those to `ASOF` joins, `fill` and casts of text have tests, which the run
above includes unless they are slow ones. Two fixes of counts in hash joins, and one of casts to arrays, have none.
The first two are bug [3155](bugs/3155-a-row-wider-than-a-block-ended-a-node.md). The cast did not show in five spellings.

A third pass took the commits without a test that change at most three files, all of them in 1.4.4's planner, operators or
functions, and whose title speaks of a fix or an overflow. Those are 113. Most mend code that came later, to judge by their
titles. 21 were read, and these were tried with data of our own:

| Their commits | In Varve |
|---|---|
| 155434bc, the sizes of `list_resize` | [3154](bugs/3154-list-resize-ended-a-node.md) |
| e6819d9e and 1d6f8ceb, `list_reduce` of decimals | It keeps the type of its elements or first value, which later DuckDB widens |
| 3a3468bb, dates beside infinite times; 5c0154b0, `ntile` with its own order; 641ae479, `fill`; b1ead9c1, rows under `ANY` | Right |
| 50751385, ca2ae721 and a3e07433, overflows of `gcd` and times | Refused rightly |
| 8207038b and 4a51b3cb, `BIGNUM`; 04d7190e, `list_where`; 6102aebf, casts of enums; fc980f6c, structs in a lateral call | Right |

## What Varve had

| Their test | Ours |
|---|---|
| `group_by_all_having_groups` | [2404](bugs/2404-having-split-the-groups-of-all.md) |
| `reservoir_sample`, `test_sample_options_equals` | [2405](bugs/2405-a-small-sample-came-from-one-stretch.md) |
| `test_hugeint_conversion`, `boolean_to_decimal_cast`, `bool_casts` | [2406](bugs/2406-two-casts-missed-an-overflow.md) |
| `expression_state_reuse`, `repeat_list`, `binning`, `test_printf`, `regex_single_byte`, `strip_accents`, `remap_struct_*`, `test_json_deserialize_*` | [2407](bugs/2407-seven-calls-ended-a-node.md) |
| `issue29695`, `issue29790`, `nfc_normalize`, `strftime_iso_year_range`, `range_cardinality_extremes`, `test_sum_interval` | [2410](bugs/2410-five-rare-faults-of-duckdb.md) |
| `cast_sign_only_whitespace` | 2120 |
| `json_each_correlated_ordinality`, `array_to_varchar_quoting`, `test_icu_time_bucket_repeated_local_time`, `union_common_type`, `collate_distinct_aggregate`, `volatile_comparison_folding`, `string_to_integer_many_decimals` | [2408](bugs/2408-rare-wrong-answers-of-duckdb.md) |
| `test_correlated_aggregate_correlation_key`, `order_by_collate_json`, `lambda_window_reference` | [2409](bugs/2409-rare-internal-errors-of-duckdb.md) |
| `streaming_limit_pipeline_flush2` | [2850](bugs/2850-a-streamed-lead-repeated-its-last-rows.md) |
| `double_to_varchar_shortest` | [2851](bugs/2851-a-power-of-two-printed-as-its-double.md) |
| `array_size_mismatch_argument` | [2852](bugs/2852-an-array-was-read-past-its-end.md) |
| `binning`, `icu_generate_series_timestamptz_interrupt` | [2853](bugs/2853-two-calls-ran-past-their-timeout.md) |
| `null_constant_return_type`, `list_has_any_and_has_all`, `list_concat_null`, `constant_or_null_nested`, `*_union_field_null`, `unnest_array`, `select_star_similar_to_full_match`, `test_columns_lists`, `issue29790`, `interval_multiply_overflow`, `test_time_bucket_timestamp`, `time_beyond_day`, `test_volatile_independence`, `test_boundary_expr`, `hex_bignum`, `test_kahan_precision`, `recursive_cte_key_union`, `recursive_payload_types`, `cast_to_type_collation`, `test_regex_match_positions`, `from_base64_padding`, `histogram_exact`, and those of eight bad arguments | [2854](bugs/2854-more-rare-wrong-answers-of-duckdb.md) |

## Differences that are no faults

- **Later DuckDB changed its mind:** `count_if` of no rows, the skewness of equal values, `concat_ws` of lists, splits of empty
  text, hexadecimal literals, wider decimals, `BIGNUM` arithmetic, the text of tuples, division by zero under `TRY`, and the
  types of histograms and states. Also `COLUMNS` in a `FILTER`, `count` of a struct's star, `list_contains([], NULL)`, a NULL key
  of `json_object`, and sums of a `TIMESTAMP_NS` and an interval, which are a `TIMESTAMP` here.
- **Rounding:** the last digit of an interpolated decimal or of `fill`, `round` of a double next to a midpoint, and the cosine of
  vectors whose squares underflow.
- **As in PostgreSQL 18:** a seventh digit of a second, an offset that ends in a colon, and `(... LIMIT 2) OFFSET 1`.
- **Varve differs on purpose:** `FLOAT` is a double, `~` searches, rows compare by field, and centuries start in a year 1.
- **The run's own:** tests that list the catalog, that need an order or a seed, or whose set-up Varve refuses.

## What later DuckDB refuses, and Varve still takes

A subquery may use a window that a query around it names. It gets that window's meaning, so no answer is wrong.
Names before the arguments of a lateral `range` are now refused ([3153](bugs/3153-a-lateral-series-ignored-names.md)), as are
those of `ifnull` and `date`.
