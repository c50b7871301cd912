-- Past 20 columns, DuckDB plans a PIVOT in another way.

-- case: a repeated aggregate
SELECT count(*) FROM (PIVOT (FROM range(25)) ON range USING max(range), max(range));
--> 1
SELECT "7_a", "7_b", "7_c", "7_d" FROM (PIVOT (FROM range(25)) ON range
  USING max(range) AS a, max(range) + 1 AS b, min(range::TEXT || 'x') AS c, max(range) AS d);
--> 7 | 8 | 7x | 7

-- case: an aggregate keeps its own filter
SELECT * FROM (SELECT i % 2 AS k, i FROM range(6) r(i)) PIVOT (sum(i) FILTER (i > 2) FOR k IN (0, 1));
--> 4 | 8

-- case: values that are spelled alike
SELECT x, y FROM (VALUES ('a_b', 'c', 1), ('a', 'b_c', 2)) v(p, q, n) PIVOT (sum(n) FOR
  p IN ('a_b', 'a', '1', '2', '3') q IN ('c', 'b_c', '1', '2', '3')) t(x, c2, c3, c4, c5, c6, y);
--> 1 | 2
SELECT x, y FROM (VALUES (NULL, 1), ('NULL', 2)) v(p, n) PIVOT (sum(n) FOR p IN (NULL AS x, 'NULL' AS y,
  a, b, c, d, e, f, g, h, i, j, k, l, m, o, q, r, s, t, u));
--> 1 | 2
SELECT x, y FROM (VALUES (9, 'a', 1)) v(a, p, n) PIVOT (sum(n) FOR p IN (
  a, b, c, d, e, f, g, h, i, j, k, l, m, o, q, r, s, t, u, v, w)) t(x, y);
--> 9 | 1

-- case: UNPIVOT drops the NULLs of its own values, whatever the columns are called
CREATE TABLE plan (id INT, total INT, jan INT, feb INT);
INSERT INTO plan VALUES (1, NULL, 10, NULL), (2, 5, NULL, 5);
SELECT id, month FROM (UNPIVOT plan ON jan, feb INTO NAME month VALUE total);
--> 1 | jan
--> 2 | feb
SELECT a, c, d FROM plan UNPIVOT (amount FOR month IN (jan, feb)) AS u(a, b, c, d);
--> 1 | jan | 10
--> 2 | feb | 5

-- case: a wide PIVOT sums integers
SELECT "3", "24" FROM (PIVOT (SELECT i AS k, i::INT AS v FROM range(25) r(i)) ON k USING sum(v));
--> 3 | 24
