-- case: intervals whose fields differ in sign
SELECT INTERVAL '1 day' - INTERVAL '2 hours' < INTERVAL '23 hours', INTERVAL '1 month -1 day' = INTERVAL '29 days';
--> t | t
CREATE TABLE t (id INT, x INTERVAL) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, '1 day -2 hours'), (2, '23 hours'), (3, '22 hours'), (4, '-1 month 31 days'), (5, '-1 day 1 hour');
SELECT id FROM t ORDER BY x, id;
--> 5
--> 1
--> 3
--> 2
--> 4
SELECT count(DISTINCT x), count(*) FILTER (x < INTERVAL '23 hours') FROM t;
--> 4 | 3

-- case: intervals inside other values, and in list functions
CREATE TABLE t (id INT, x INTERVAL) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, '25 hours'), (2, '1 day'), (3, '24 hours'), (4, '2 days');
SELECT id FROM t ORDER BY [x], id;
--> 2
--> 3
--> 1
--> 4
SELECT map_values(histogram(x)), max(x, 2), approx_count_distinct([x]), entropy(x), arg_max(id, x) FILTER (id < 4) FROM t;
--> {2,1,1} | {"2 days",25:00:00} | 3 | 1.5 | 1
SELECT list_unique(list(x)), len(list_distinct(list(x))), max({'a': x}).a FROM t WHERE id < 4;
--> 2 | 2 | 25:00:00
SELECT list_has_any([INTERVAL '1 day'], [INTERVAL '24 hours']), greatest(INTERVAL '1 day', INTERVAL '25 hours');
--> t | 25:00:00
SELECT map_values(histogram(x, [INTERVAL '1 day', INTERVAL '30 hours'])) FROM t WHERE id < 4;
--> {2,1}

-- case: NaN is one value, above all others
CREATE TABLE t (x DOUBLE) WITH (file_rows = 2, auto_compact = false);
INSERT INTO t VALUES (2.5), (2.5), ('NaN'), ('NaN'), ('NaN');
SELECT mode(x), mode(x::REAL), map_values(histogram(x)), list_unique(list(x)), entropy(x) < 1 FROM t;
--> NaN | NaN | {2,3} | 2 | t
SELECT map_values(histogram(x, [3::DOUBLE])), map_values(histogram_exact(x, ['NaN'::DOUBLE, 2.5])) FROM t;
--> {2,3} | {2,3}
SELECT DISTINCT mode(x) OVER (), quantile_disc(x, 1) OVER (ROWS BETWEEN 100 PRECEDING AND 100 FOLLOWING) FROM t;
--> NaN | NaN

-- case: a repeated boundary of a histogram
SELECT map_values(histogram(a, [1, 1])) FROM (VALUES (1), (2)) n(a);
--> {1,1}

-- case: descending percentiles
CREATE TABLE n (a INT);
INSERT INTO n VALUES (1), (2);
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY a DESC), percentile_cont(0.0) WITHIN GROUP (ORDER BY a DESC),
  percentile_disc([0, 0]) WITHIN GROUP (ORDER BY a DESC), percentile_disc([0, 1]) WITHIN GROUP (ORDER BY a DESC),
  percentile_disc(0) WITHIN GROUP (ORDER BY a) FROM n;
--> 2 | 2 | {2,2} | {2,1} | 1
SELECT DISTINCT quantile_disc(a, -1) OVER (ROWS BETWEEN 100 PRECEDING AND 100 FOLLOWING) FROM n;
--> 1

-- case: quantiles between two values
-- only in duckdb
SELECT median(a * INTERVAL '2 hours'), quantile_cont(a * INTERVAL '2 hours', 0.25) FROM (VALUES (1), (2)) n(a);
--> 03:00:00 | 02:30:00
SELECT median(x) FROM (VALUES (12345678901234567890123456789.1), (12345678901234567890123456789.3)) v(x);
--> 12345678901234567890123456789.2
SELECT epoch_ns(median(x::TIMESTAMP_NS)) % 1000 FROM (VALUES ('2025-01-01 00:00:00.000000001'), ('2025-01-01 00:00:00.000000003')) v(x);
--> 2

-- case: bit strings compare from their first bit
CREATE TABLE t (b BIT) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES ('110'), ('1'), ('011111111'), ('10'), (NULL);
SELECT '1'::VARBIT < '110'::VARBIT, ['1'::VARBIT] < ['110'::VARBIT], least('1'::VARBIT, '110'::VARBIT), '10'::VARBIT BETWEEN '1' AND '110';
--> t | t | 1 | t
SELECT b FROM t GROUP BY b ORDER BY b;
--> 011111111
--> 1
--> 10
--> 110
--> NULL
SELECT min(b), max(b), median(b), max(b, 2), list_sort(list(b)), list_max(list(b)), map_keys(histogram(b)) FROM t;
--> 011111111 | 110 | 1 | {110,10} | {011111111,1,10,110,NULL} | 110 | {011111111,1,10,110}
SELECT count(*), count(*) FILTER (x.b = '1') FROM t x JOIN t y ON x.b < y.b;
--> 6 | 2
SELECT b FROM t WHERE b IN (SELECT b FROM t WHERE b > '10') OR b IN ('1', '0');
--> 1
--> 110

-- case: times with a zone compare as instants
SELECT min(x), max(x), list_min(list(x)) FROM (VALUES (TIMETZ '09:00:00+09'), ('01:00:00+00')) v(x);
--> 09:00:00+09 | 01:00:00+00 | 09:00:00+09
SELECT median(x), quantile_cont(x, 0.25) FROM (VALUES (TIMETZ '09:00:00+09'), ('01:00:00+00')) v(x);
--> 09:30:00+09 | 09:15:00+09

-- case: list functions follow collations
SELECT list_contains(['oak'], 'OAK' COLLATE NOCASE), list_position(['elm', 'oak' COLLATE NOCASE], 'OAK'),
  list_has_any(['oak'], ['OAK' COLLATE NOCASE]), list_has_all(['é' COLLATE NOACCENT], ['e']), list_contains(['oak'], 'OAK');
--> t | 2 | t | t | f
SELECT list_unique(l), list_sort(list_distinct(l)), list_min(l), list_mode(l), list_intersect(l, ['B'] || l[:0]), l = ['B', 'a', 'A', 'c']
FROM (SELECT ['b' COLLATE NOCASE, 'a', 'A', 'C'] AS l);
--> 3 | {a,b,C} | a | a | {b} | t

-- case: aggregates follow collations
CREATE TABLE words (id INT, w TEXT) WITH (file_rows = 1, auto_compact = false);
INSERT INTO words VALUES (1, 'ash'), (2, 'Ash'), (3, 'ASH'), (4, 'Elm'), (5, 'Elm'), (6, NULL);
SELECT count(DISTINCT w), approx_count_distinct(w), lower(mode(w)), map_values(histogram(w)), max(w, 1),
  lower(median(w)), len(list(DISTINCT w)), lower(string_agg(DISTINCT w, '+' ORDER BY w)), max([w]) FILTER (id < 6)
FROM (SELECT id, w COLLATE NOCASE AS w FROM words);
--> 2 | 2 | ash | {3,2} | {Elm} | ash | 3 | ash+elm | {Elm}
SELECT DISTINCT lower(mode(w) OVER ()), count(DISTINCT w) OVER ()
FROM (SELECT id, w COLLATE NOCASE AS w FROM words);
--> ash | 2
SELECT count(*)
FROM (SELECT id, w COLLATE NOCASE AS w FROM words) GROUP BY [w];
--> 1
--> 2
--> 3
SELECT list_contains(list(w), 'elm'), greatest(max(w), 'ash')
FROM (SELECT id, w COLLATE NOCASE AS w FROM words);
--> t | Elm

-- case: bins and frequent values follow collations
SELECT histogram(x, ['B']), histogram_exact(x, ['b']), lower(approx_top_k(x, 1)[1]), len(max(DISTINCT x, 5))
FROM (SELECT x COLLATE NOCASE AS x FROM (VALUES ('a'), ('B'), ('b'), ('C')) v(x));
--> {"B":3,"":1} | {"b":2,"":2} | b | 3
SELECT map_values(histogram(x::VARBIT, ['1'::VARBIT, '110'::VARBIT])) FROM (VALUES ('011'), ('10'), ('11')) v(x);
--> {1,2}

-- case: set operations follow collations
CREATE TABLE t (w TEXT);
INSERT INTO t VALUES ('ash'), ('Ash'), ('Elm'), (NULL);
SELECT lower(w) FROM (SELECT w COLLATE NOCASE AS w FROM t UNION SELECT 'ELM');
--> ash
--> elm
--> NULL
SELECT lower(w) FROM (SELECT w COLLATE NOCASE AS w FROM t INTERSECT VALUES ('ASH'), (NULL));
--> ash
--> NULL
SELECT w FROM t EXCEPT SELECT 'ASH' COLLATE NOCASE ORDER BY 1;
--> Elm
--> NULL

-- case: collations hold in set operations with ALL, and in a recursive union
CREATE TABLE names (c TEXT) WITH (file_rows = 2, auto_compact = false);
INSERT INTO names VALUES ('oak'), ('OAK'), ('Oak'), ('elm'), (NULL), (NULL);
SELECT lower(c) FROM (SELECT c COLLATE NOCASE AS c FROM names EXCEPT ALL FROM (VALUES ('oAK'), (NULL)));
--> oak
--> oak
--> elm
--> NULL
SELECT lower(c) FROM (SELECT c COLLATE NOCASE AS c FROM names INTERSECT ALL FROM (VALUES ('oAK'), ('oaK'), ('ash')));
--> oak
--> oak
WITH RECURSIVE r(c) AS (SELECT 'oak' COLLATE NOCASE UNION SELECT upper(c) FROM r) SELECT count(*) FROM r;
--> 1
WITH RECURSIVE r(c) AS (SELECT 'oak' COLLATE NOCASE UNION SELECT 'OAK') SELECT count(*) FROM r;
--> 1

-- case: a scan filters bit strings of different lengths in their order
CREATE TABLE t AS SELECT bin(range)::VARBIT AS b FROM range(1, 4096);
SELECT count(*) FROM t WHERE b < '11'::VARBIT;
--> 2048
SELECT count(*) FROM t WHERE b >= '11'::VARBIT AND b <> '111'::VARBIT;
--> 2046
SELECT count(*) FROM t WHERE b IN ('1'::VARBIT, '110'::VARBIT);
--> 2

-- case: a map's keys follow collations
CREATE TABLE t (id INT, k TEXT, m MAP(TEXT, INT)) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, 'OAK', MAP {'elm': 1, 'oak': 2}), (2, 'ash', MAP {'Elm': 3}), (3, NULL, MAP {'x': 4}), (4, 'x', NULL);
SELECT m[k COLLATE NOCASE], map_contains(m, k COLLATE NOCASE), element_at(m, 'ELM' COLLATE NOCASE), m[k] FROM t ORDER BY id;
--> 2 | t | {1} | NULL
--> NULL | f | {3} | NULL
--> NULL | NULL | {} | NULL
--> NULL | NULL | NULL | NULL
SELECT MAP {k COLLATE NOCASE: 7}['oak'], map_from_entries([(k COLLATE NOCASE, 8)])['oak'],
  map_contains_entry(m, k COLLATE NOCASE, 2) FROM t WHERE id = 1;
--> 7 | 8 | t
SELECT map_concat(m, MAP {k COLLATE NOCASE: 5}, NULL, MAP {'oak': 6, 'ELM': 7})::TEXT FROM t WHERE id = 1;
--> {elm=7, oak=6}
SELECT histogram(k COLLATE NOCASE)['oak'] FROM t;
--> 1
SELECT MAP {k COLLATE NOCASE: 1, 'oak': 2} FROM t WHERE id = 1;
--> ERROR 22000
SELECT map_from_entries([(k COLLATE NOCASE, 1), ('oak', 2)]) FROM t WHERE id = 1;
--> ERROR 22000
SELECT MAP {[id * INTERVAL '1 day']: 9}[[INTERVAL '24 hours']] FROM t WHERE id = 1;
--> 9

-- case: a join by an inequality minds trailing zero bytes
CREATE TABLE bytes AS SELECT unhex(h) AS b, i FROM unnest(['010000', '0100', '01', '02', '0200', '03']) u(h), range(100) r(i);
SELECT count(*) FROM bytes WHERE b > ANY (SELECT b FROM bytes);
--> 500
SELECT count(*) FROM bytes x JOIN bytes y ON x.b < y.b;
--> 150000
SELECT count(*) FROM bytes x JOIN bytes y ON x.b >= y.b AND x.i < y.i;
--> 103950
SELECT count(*), count(DISTINCT y.b) FROM bytes x ASOF JOIN bytes y ON x.b > y.b;
--> 500 | 5
SELECT count(*) FILTER (x.b = y.b AND x.i = y.i + 1), count(*) FROM bytes x ASOF JOIN bytes y ON x.b = y.b AND x.i > y.i;
--> 594 | 594
