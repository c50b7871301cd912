CREATE TABLE n (a INT);
INSERT INTO n VALUES (1), (2);

-- case: REPLACE of a USING column
SELECT * REPLACE (7 AS a) FROM n JOIN n m USING (a);
--> 7
--> 7
SELECT * REPLACE (a + 1 AS a) FROM n NATURAL FULL JOIN n m JOIN n o USING (a);
--> 2
--> 3

-- case: positions in a comprehension
-- only in duckdb
SELECT [i FOR x, i IN ['a', 'b', 'c'] IF x <> 'a'], [x::INT * i FOR x, i IN ['a', '5'] IF x <> 'a'];
--> {2,3} | {10}
SELECT [[x, i] FOR x, i IN [5, NULL, 7] IF i > a]::TEXT, [i FOR x, i IN (NULL::INT[]) IF x > 0] FROM n;
--> [[NULL, 2], [7, 3]] | NULL
--> [[7, 3]] | NULL

-- case: a name of an argument is honoured or refused
SELECT make_date(day => 5, month => 6, year => 7);
--> ERROR 42883
SELECT lag(a, "default" := 1) OVER () FROM n;
--> ERROR 42883
SELECT arg_max(val := a, arg := -a) FROM n;
--> ERROR 42883
SELECT struct_insert({p: 1}, q := 2).q, list_append(e := 2, l := [1]), unnest([[3]], recursive := true);
--> 2 | {1,2} | 3

-- case: bit strings
SELECT X'4F'::TEXT, B'101'::TEXT, x'4f'::INT, B'101' & B'110';
--> 01001111 | 101 | 79 | 100
SELECT B'102';
--> ERROR 22000

-- case: keys of JSON
-- only in duckdb
SELECT to_json(json_transform('{"p\u0000q": 3}', '{"p\u0000q": "INT"}'));
--> {"p\u0000q":3}
CREATE TABLE t AS SELECT '{"x.y": 1, "": 2, "*": 3, "\"q\\": 4, "a[0]": {"b c": 5, "d\\.e": [6]}}'::JSON AS j;
SELECT count(*), bool_and(json_extract(j, fullkey) IS NOT DISTINCT FROM value) FROM t, json_tree(j);
--> 9 | t
SELECT fullkey FROM json_each('{"x.y": 3, "z": 4}');
--> $."x.y"
--> $.z
SELECT j ->> '*', j ->> '"q\', j -> 'a[0]' -> 'd\.e' ->> 0 FROM t;
--> 3 | 4 | 6

-- case: the text of a PIVOT
CREATE VIEW pivoted AS FROM (SELECT 1 AS "a b", 5 AS k, 7 AS v) PIVOT (sum(v) FOR k IN (5) GROUP BY "a b");
FROM pivoted;
--> 1 | 7
SELECT sql LIKE '%BY "a b")%' FROM duckdb_views() WHERE view_name = 'pivoted' AND schema_name = current_schema();
--> t

-- case: text for a map that is cut short
SELECT TRY_CAST(t AS MAP(TEXT, DATE))['a'] FROM (VALUES (1, '{a="2026'), (2, '{a=2026-01-31}'), (3, '{NULL=x, b=y, c=z}'),
  (4, '{a=2026-01-31, b=')) v(n, t) ORDER BY n;
--> NULL
--> 2026-01-31
--> NULL
--> NULL

-- case: cast keys of a map
SELECT MAP {1.2: 'a', 1.4: 'b'}::MAP(INT, TEXT);
--> ERROR 22000
SELECT TRY_CAST(MAP {'z': 1} AS MAP(INT, INT)), TRY_CAST('{1=1, 01=2}' AS MAP(INT, INT)),
  TRY_CAST({'1': 1, '01': 2} AS MAP(INT, INT)), TRY_CAST('{"1": 1, "01": 2}'::JSON AS MAP(INT, INT)),
  TRY_CAST('{"z": 1}'::JSON AS MAP(INT, INT));
--> NULL | NULL | NULL | NULL | NULL
SELECT '{"1": 1, "01": 2}'::JSON::MAP(INT, INT);
--> ERROR 22P02
CREATE TABLE t (m MAP(TEXT, INT));
INSERT INTO t VALUES (MAP {'1': 1, '01': 2}), (MAP {'2': 2}), (NULL), (MAP {'z': 3});
SELECT TRY_CAST(m AS MAP(INT, INT))::TEXT, cardinality(m) FROM t;
--> NULL | 2
--> {2=2} | 1
--> NULL | NULL
--> NULL | 1

-- case: NUMERIC gets no scale from a placeholder
-- only in duckdb
CREATE TABLE t AS SELECT a, 0::numeric AS total FROM n;
--> ERROR 0A000
CREATE TEMP TABLE t AS WITH w AS (FROM n) SELECT a, CAST(NULL AS decimal) FROM w;
--> ERROR 0A000
CREATE TABLE t AS SELECT 0.00::numeric;
--> ERROR 0A000
CREATE TABLE t AS SELECT 0::numeric(9, 2) AS a, 1.25::numeric AS b, coalesce(2.5, 0::numeric) AS c, 0e0::numeric AS d;
CREATE TABLE u AS SELECT NULL::numeric AS x UNION ALL SELECT 0.00049;
INSERT INTO u SELECT 0::numeric;
SELECT sum(x) FROM u;
--> 0.00049

-- case: types in a structure of JSON are those of a cast
-- only in duckdb
SELECT unnest(from_json('{"f": 16777217, "l": [16777217], "r": 16777217}', '{"f": "FLOAT", "l": "float[]", "r": "REAL"}'));
--> 16777217 | {16777217} | 1.6777216e+07
SELECT from_json('{"n": 1.23456}', '{"n": "NUMERIC"}');
--> ERROR 0A000
CREATE VIEW v AS SELECT (SELECT JSON_TRANSFORM_STRICT('[[1.23456]]', '["decimal[]"]'));
--> ERROR 0A000
SELECT unnest(from_json('{"numeric": 1.23456, "j": [1]}', '{"numeric" : "DECIMAL(9, 5)", "j": "JSON"}'));
--> 1.23456 | [1]
SELECT from_json('{"a": [1, 2], "m": {"k": [3]}}', '{"a": "INT[2]", "m": "MAP(TEXT, JSON)"}')::TEXT;
--> {'a': [1, 2], 'm': {k='[3]'}}

-- case: NUMERIC keeps every digit
-- only in duckdb
SELECT 0.00064::numeric, '-1234567890123456789.0123456'::numeric, '1.5e-7'::decimal, 9223372036854775807::numeric;
--> 0.00064 | -1234567890123456789.0123456 | 0.00000015 | 9223372036854775807
SELECT round(avg(a / 3)::numeric, 4), [0.00064]::numeric[], 1e-20::numeric > 0, NULL::numeric FROM n;
--> 0.5 | {0.00064} | t | NULL
SELECT a::TEXT::numeric FROM n;
--> ERROR 0A000
CREATE TABLE t (x numeric);
--> ERROR 0A000
ALTER TABLE n ADD COLUMN x decimal[];
--> ERROR 0A000

-- case: FLOAT has eight bytes
CREATE TABLE t (x float, y real, z float(24));
INSERT INTO t VALUES (16777217, 16777217, 16777217);
CREATE VIEW v AS SELECT 16777217::float AS x;
SELECT 16777217::float::INT, t.x::INT, y::INT, z::INT, v.x::INT FROM t, v;
--> 16777217 | 16777217 | 16777216 | 16777216 | 16777217

-- case: a tilde searches
SELECT 'abc' ~ 'b', 'abc' !~ 'b', 'abc' ~ '^b', E'a\nc' ~ 'a.c', 'abc' SIMILAR TO 'b';
--> t | f | f | t | f
CREATE VIEW v AS SELECT a FROM n WHERE (a * 10)::TEXT ~ '2';
SELECT a, pg_get_viewdef('v') LIKE 'SELECT a FROM%' FROM v;
--> 2 | t

-- case: a decimal's text starts with a digit
-- only in duckdb
CREATE TABLE shares AS SELECT 0.105::DECIMAL(3, 3) AS a, -0.5::DECIMAL(38, 38) AS b;
SELECT a || '%', left(b::TEXT, 5), [a]::TEXT, 0.5::DECIMAL(1, 1)::TEXT FROM shares;
--> 0.105% | -0.50 | [0.105] | 0.5

-- case: a literal in quotes takes the type of a set operation's other branch, if it spells such a value
-- only in duckdb
CREATE TABLE amounts AS FROM (VALUES (9, 9.50, DATE '2026-03-08'), (100, 100.00, DATE '2026-03-09')) v(id, m, d);
SELECT max(m) FROM (SELECT m FROM amounts UNION ALL SELECT '20');
--> 100.00
SELECT m FROM amounts EXCEPT SELECT DISTINCT '9.5';
--> 100.00
SELECT count(*) FROM (SELECT d FROM amounts INTERSECT SELECT '2026-3-8');
--> 1
SELECT max(x) FROM (SELECT '20' AS x UNION SELECT NULL UNION SELECT '3' UNION ALL SELECT id FROM amounts);
--> 100
SELECT sum(id) FROM (SELECT id FROM amounts UNION ALL SELECT '0.5');
--> 109.5
SELECT id FROM amounts UNION ALL SELECT 'total';
--> 100
--> 9
--> total

-- case: a position after FROM may lie before the text
-- only in duckdb
CREATE TABLE starts AS FROM (VALUES (-9), (-1), (0), (2), (NULL)) v(n);
SELECT n, '<' || substring('abc' FROM n), '<' || substring('abc' FROM n FOR 3), '<' || substring('abc' FOR NULL FROM n) FROM starts;
--> -1 | <abc | <a | NULL
--> -9 | <abc | < | NULL
--> 0 | <abc | <ab | NULL
--> 2 | <bc | <bc | NULL
--> NULL | NULL | NULL | NULL
SELECT substring('abc' FROM -1), substring('abc', -1), substring('abc' FROM (SELECT max(n) FROM starts));
--> abc | c | bc
SELECT DISTINCT substring('abc' FROM CASE WHEN random() < 0.5 THEN -1 ELSE 1 END) FROM range(1000);
--> abc
SELECT substring('abcd' FROM '2' FOR '2'), substring('abc' FROM -9223372036854775807), substring('abc' FROM -1 FOR -5) = '';
--> bc | abc | t
SELECT substring('abc' FROM n FOR 3) FROM starts WHERE n IN (-1, 2) GROUP BY substring('abc' FROM n FOR 3);
--> a
--> bc

-- case: a literal in quotes loses nothing in a set operation
-- only in duckdb
CREATE TABLE codes AS SELECT 1 AS id, 'x' AS code, DATE '2026-03-01' AS d;
SELECT id FROM codes UNION ALL SELECT '007' UNION ALL SELECT code FROM codes;
--> 007
--> 1
--> x
SELECT id FROM codes UNION ALL SELECT '007' UNION ALL SELECT 'total';
--> 007
--> 1
--> total
SELECT max(d) FROM (SELECT d FROM codes UNION ALL SELECT '2026-03-08 12:30:00');
--> 2026-03-08 12:30:00
SELECT id FROM codes UNION ALL (SELECT '2' AS k ORDER BY k COLLATE nocase);
--> 1
--> 2
SELECT substring('abc' FROM '-2'), substring('abc' FROM '2');
--> abc | bc

-- case: a set operation's literal suits the branches around it
-- only in duckdb
CREATE TABLE one AS SELECT 9.50::DECIMAL(10, 2) AS m, INTERVAL 1 HOUR AS took, 0.1::REAL AS r, 0.5::DOUBLE AS f, DATE '2026-01-01' AS d;
SELECT max(m) FROM (SELECT m FROM one UNION ALL (SELECT '100' FROM one ORDER BY took LIMIT 1));
--> 100.00
SELECT r FROM one EXCEPT SELECT '0.1' UNION ALL SELECT f FROM one;
--> 0.5
SELECT max(d) FROM (SELECT d FROM one UNION ALL SELECT '2026-03-08 05:00:00+09');
--> 2026-03-07 20:00:00+00

-- case: JSON's arrows bind as other operators do
CREATE TABLE events AS SELECT 'view' AS kind, '{"a": {"b": 3}, "n": "5", "l": [{"k": 1}, {"k": 2}]}'::JSON AS d;
SELECT count(*) FROM events WHERE kind = 'view' AND d ->> 'n' = '5' AND d -> 'a' ->> 'b' = '3' AND NOT d -> 'a' IS NULL;
--> 1
SELECT '5' = d ->> 'n', false OR d -> 'z' IS NULL, d -> 'l' -> 0 + 1 ->> 'k', d -> 'a' ->> 'b' || '!', '4' BETWEEN d -> 'a' ->> 'b' AND d ->> 'n',
  coalesce(d -> 'a' ->> 'b' IN ('3'), false), count(*) FILTER (true AND d -> 'a' ->> 'b' LIKE '3') OVER () FROM events;
--> t | t | 2 | 3! | t | t | 1

-- case: a lambda's arrow still takes all that follows
CREATE TABLE events AS SELECT [1, 2] AS l, '{"a": {"l": [{"k": 1}, {"k": 2}]}}'::JSON AS d;
SELECT len(list_filter((d -> 'a' -> 'l')::JSON[], x -> true AND x ->> 'k' = '2')), len(filter(CAST(d -> 'a' -> 'l' AS JSON[]), lambda x: true AND x -> 'k' IS NOT NULL)),
  l.list_filter(x -> x > 1 OR false)[1], main.list_transform(l, (x -> x = 1))[1], list_reduce([1, 2], (a, b) -> a + b, 4),
  apply([l, l], x -> len(array_filter(x, (y, i) -> y = i AND true)) = 2)[2] FROM events;
--> 1 | 2 | 2 | t | 7 | t

-- case: a word that is not reserved names a column without AS
SELECT name, value, "time", year, "type", "position" FROM (
  SELECT 'a' name, count(*) value, max(n)::INT time, 1 + max(n) year, (2) type, CASE WHEN true THEN 3 END position FROM range(2) r(n));
--> a | 2 | 1 | 2 | 2 | 3
SELECT INTERVAL '1' year = INTERVAL '12 months', 1::DOUBLE precision;
--> t | 1
SELECT 1 name value;
--> ERROR 42601
SELECT 1 WHERE true name;
--> ERROR 42601

-- case: escapes beyond ASCII
SELECT E'\u00e9', E'\xc3\xa9', E'\303\251', E'\U0001F600' = chr(128512), E'\ud83d\ude00' = chr(128512), U&'\00e9t\00e9';
--> é | é | é | t | t | été
CREATE TABLE u (v INT);
CREATE TABLE U&"\0061" (v INT);
DROP TABLE U&"a";
FROM u;
--> NO ROWS
SELECT E'\xc3';
--> ERROR 42601
SELECT E'a\0';
--> ERROR 42601
SELECT E'\ud83d';
--> ERROR 42601

-- case: an arrow's key may be computed, in DuckDB's dialect only
-- only in duckdb
CREATE TABLE events AS SELECT '{"key_1": [4, 5], "key_": 7}'::JSON AS d, 1 AS n;
SELECT d -> 'key_' || n, d -> 'key' || '_' || n -> n & 1, (d -> 'key_') || n, d ->> 'key_' || n FROM events WHERE n = 1 AND d -> 'key_' || n ->> 0 = '4';
--> [4,5] | 5 | 71 | 71
SET dialect = postgres;
SELECT d -> 'key_' || '1'::TEXT FROM events;
--> 71

-- case: a UUID's version is a hexadecimal digit
SELECT uuid_extract_version('00000000-0000-a000-8000-000000000000'), uuid_extract_version('00000000-0000-7000-8000-000000000000');
--> 10 | 7
