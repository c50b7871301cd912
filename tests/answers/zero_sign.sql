CREATE TABLE t (k INT, x DOUBLE) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, '-0'), (1, '-0'), (1, 0), (2, 0), (2, '-0'), (3, '-0'), (3, '-0');

-- case: a group's zero is negative only if all of its zeros are
SELECT DISTINCT x FROM t;
--> 0
SELECT k, x, x::REAL, [x], {'a': x}.a, count(*) FROM t GROUP BY k, x, x::REAL, [x], {'a': x};
--> 1 | 0 | 0 | {0} | 0 | 3
--> 2 | 0 | 0 | {0} | 0 | 2
--> 3 | -0 | -0 | {-0} | -0 | 2
SELECT x FROM t WHERE k = 3 UNION SELECT x FROM t;
--> 0
SELECT k, list(DISTINCT x), mode(x), map_keys(histogram(x)), list_distinct(list(x)) FROM t GROUP BY k;
--> 1 | {0} | 0 | {0} | {0}
--> 2 | {0} | 0 | {0} | {0}
--> 3 | {-0} | -0 | {-0} | {-0}

-- case: among extremes and quantiles the negative zero comes first
SELECT min(x), max(x) FROM t;
--> -0 | 0
SELECT k, min(x), max(x) FROM t GROUP BY k;
--> 1 | -0 | 0
--> 2 | -0 | 0
--> 3 | -0 | -0
SELECT k, min(x, 1), max(x::REAL, 1), quantile_disc(x, [0, 1]) FROM t GROUP BY k;
--> 1 | {-0} | {0} | {-0,0}
--> 2 | {-0} | {0} | {-0,0}
--> 3 | {-0} | {-0} | {-0,-0}

-- case: sorts, windows, filters and joins keep each row's own zero
SELECT x FROM t WHERE k = 3 ORDER BY x;
--> -0
--> -0
SELECT count(*) FILTER (signbit(x)), max(r) FROM (SELECT x, row_number() OVER (PARTITION BY x ORDER BY x) r FROM t);
--> 5 | 7
SELECT count(*) FILTER (signbit(x)), count(*) FROM t WHERE x = 0;
--> 5 | 7
SELECT count(*) FILTER (signbit(a.x)), count(*) FILTER (signbit(b.x)) FROM t a JOIN t b ON a.x = b.x WHERE a.k = 2 AND b.k = 3;
--> 2 | 4
SELECT count(*) FILTER (signbit(a.l[1])), count(*) FILTER (signbit(b.l[1]))
FROM (SELECT [x] l FROM t WHERE k = 2) a JOIN (SELECT [x] l FROM t WHERE k = 3) b ON a.l = b.l;
--> 2 | 4

-- case: constants that are equal stay apart
SELECT DISTINCT k * '0'::DOUBLE, k * '-0'::DOUBLE, (DATE '2025-02-01' + k + INTERVAL '1 month')::DATE,
  (DATE '2025-02-01' + k + INTERVAL '30 days')::DATE FROM t WHERE k = 1;
--> 0 | -0 | 2025-03-02 | 2025-03-04

-- case: equal intervals are shown in their largest units
CREATE TABLE spans (x INTERVAL) WITH (file_rows = 1, auto_compact = false);
INSERT INTO spans VALUES ('24 hours'), ('1 day'), ('24 hours');
SELECT x, count(*) FROM spans GROUP BY x;
--> 1 day | 3
SELECT DISTINCT x FROM spans;
--> 1 day

-- case: a group's zero at any depth
-- only in duckdb
SELECT k, [[x], NULL, [], [1, x]]::TEXT, [{'s': 'some text of length', 'x': x, 'l': [x]}]::TEXT, MAP {'a': [x]}::TEXT
FROM t GROUP BY k, [[x], NULL, [], [1, x]], [{'s': 'some text of length', 'x': x, 'l': [x]}], MAP {'a': [x]};
--> 1 | [[0.0], NULL, [], [1.0, 0.0]] | [{'s': some text of length, 'x': 0.0, 'l': [0.0]}] | {a=[0.0]}
--> 2 | [[0.0], NULL, [], [1.0, 0.0]] | [{'s': some text of length, 'x': 0.0, 'l': [0.0]}] | {a=[0.0]}
--> 3 | [[-0.0], NULL, [], [1.0, -0.0]] | [{'s': some text of length, 'x': -0.0, 'l': [-0.0]}] | {a=[-0.0]}
SELECT k, v[2][1] FROM (SELECT DISTINCT k, array_value(array_value(1, 2)::DOUBLE[2], array_value(x, x)) v FROM t);
--> 1 | 0
--> 2 | 0
--> 3 | -0
SELECT count(*), count(DISTINCT a.l) FROM (SELECT [[x]] l FROM t) a JOIN (SELECT [[x]] l FROM t) b USING (l);
--> 49 | 1

-- case: aggregates keep the zeros of nested values
-- only in duckdb
SELECT k, min([x]), max([x]), min({'a': [x]}, 1)[1].a, max([x], 1)[1], quantile_disc([x], 0), mode([x]),
  map_keys(histogram([x]))[1], list_distinct(list([x]))[1] FROM t GROUP BY k;
--> 1 | {-0} | {0} | {-0} | {0} | {-0} | {0} | {0} | {0}
--> 2 | {-0} | {0} | {-0} | {0} | {-0} | {0} | {0} | {0}
--> 3 | {-0} | {-0} | {-0} | {-0} | {-0} | {-0} | {-0} | {-0}
SELECT first([0, x]), last([x::REAL]), any_value({'a': x}).a, arg_min([x], k), arg_max(x, [k]), arg_max([x], k, 1)[1],
  min(least([x], [1])) FROM t WHERE k = 3;
--> {0,-0} | {-0} | -0 | {-0} | -0 | {-0} | {-0}
SELECT DISTINCT ON (k) [x] FROM t WHERE k = 3;
--> {-0}
SELECT min([x, k]), max([x, k]) FROM t WHERE k <> 1 OR NOT signbit(x);
--> {0,1} | {-0,3}
