-- case: bitstring_agg spans the column's exact range
CREATE TABLE t (i INT);
INSERT INTO t VALUES (3), (5), (37);
SELECT length(bitstring_agg(i)) FROM t;
--> 35
INSERT INTO t VALUES (38);
SELECT i % 2, length(bitstring_agg(i)) FROM t GROUP BY 1;
--> 0 | 36
--> 1 | 36

-- case: a NULL list or array is not a list with NULLs
CREATE TABLE t (id INT, v DOUBLE[], a DOUBLE[2]);
INSERT INTO t VALUES (1, [3, 4], [3, 4]), (2, NULL, NULL), (3, [1, NULL], [1, NULL]);
SELECT list_distance(v, [0, 0]), list_inner_product([1, 1], v), array_distance(a, [0, 0]::DOUBLE[2]) FROM t WHERE id <> 3;
--> 5 | 7 | 5
--> NULL | NULL | NULL
SELECT list_distance(v, [0, 0]) FROM t;
--> ERROR 22000
