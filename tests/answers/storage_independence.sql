-- case: bitstring_agg spans the column's exact range
CREATE TABLE t (i INT);
INSERT INTO t VALUES (3), (5), (37);
SELECT length(bitstring_agg(i)) FROM t;
--> 35
INSERT INTO t VALUES (38);
SELECT i % 2, length(bitstring_agg(i)) FROM t GROUP BY 1;
--> 0 | 36
--> 1 | 36

-- case: bitstring_agg spans no deleted value
CREATE TABLE t (i INT, k INT) WITH (auto_compact = false);
INSERT INTO t SELECT range, range % 2 FROM range(100);
CREATE VIEW bits AS SELECT bitstring_agg(i + 1) AS b FROM t;
DELETE FROM t WHERE i < 3 OR i > 7;
SELECT bitstring_agg(i)::TEXT, (SELECT b::TEXT FROM bits) FROM t WHERE k = 0;
--> 01010 | 11111
UPDATE t SET i = 4 WHERE i = 3;
WITH c AS NOT MATERIALIZED (FROM t) SELECT k, bitstring_agg(i)::TEXT FROM (FROM c UNION ALL FROM c) GROUP BY k;
--> 0 | 1010
--> 1 | 1101
CREATE TABLE u AS SELECT length(b) AS n FROM bits;
UPDATE u SET n = n + (SELECT length(b) FROM bits);
SELECT n FROM u;
--> 8
DELETE FROM t WHERE i % 10 < 9;
SELECT b FROM bits;
--> NULL

-- case: a NULL list or array is not a list with NULLs
CREATE TABLE t (id INT, v DOUBLE[], a DOUBLE[2]);
INSERT INTO t VALUES (1, [3, 4], [3, 4]), (2, NULL, NULL), (3, [1, NULL], [1, NULL]);
SELECT list_distance(v, [0, 0]), list_inner_product([1, 1], v), array_distance(a, [0, 0]::DOUBLE[2]) FROM t WHERE id <> 3;
--> 5 | 7 | 5
--> NULL | NULL | NULL
SELECT list_distance(v, [0, 0]) FROM t;
--> ERROR 22000
