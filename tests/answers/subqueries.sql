CREATE TABLE n (a INT);
INSERT INTO n VALUES (1), (2);
CREATE TABLE w (id INT, k INT, v INT);
INSERT INTO w VALUES (1, 5, NULL), (2, 5, 40), (3, 6, 70);

-- case: a nested subquery sees its own outer row's CTE
SELECT a, (WITH c AS (SELECT a * 10 AS x) SELECT (SELECT max(x) FROM (SELECT * FROM c) d WHERE x > a)) FROM n;
--> 1 | 10
--> 2 | 20
SELECT id, (WITH c AS (SELECT id AS x) SELECT (SELECT x FROM c WHERE k = 6)) FROM w;
--> 1 | NULL
--> 2 | NULL
--> 3 | 3
SELECT id, (WITH c AS MATERIALIZED (SELECT id AS x) SELECT count(*) FROM n WHERE a + k - 5 IN (SELECT x FROM c)) FROM w;
--> 1 | 1
--> 2 | 1
--> 3 | 1
SELECT a, (WITH RECURSIVE c AS (SELECT 1 AS m WHERE a = 1),
  r(i) AS (SELECT 1 UNION SELECT i + 1 FROM r, LATERAL (SELECT 1 FROM c WHERE m = i) z)
  SELECT max(i) FROM r) FROM n;
--> 1 | 2
--> 2 | 1

-- case: both sides of a join are correlated
SELECT count(*) FROM n, w, LATERAL (SELECT k, id) d CROSS JOIN LATERAL (SELECT a) e;
--> 6

-- case: a correlated ASOF join finds the nearest row for each outer row
SELECT a, (SELECT p.id FROM (SELECT 9 AS t) s ASOF JOIN (SELECT * FROM w WHERE id <= a) p ON s.t >= p.id) FROM n;
--> 1 | 1
--> 2 | 2

-- case: a UNION without recursion still drops repeats
WITH RECURSIVE r AS (SELECT a FROM n UNION SELECT 1) SELECT count(*) FROM r;
--> 2
WITH RECURSIVE r AS (SELECT a FROM n UNION ALL SELECT 1) SELECT count(*) FROM r;
--> 3

-- case: a subquery's values are cast in the session's zone
SET TimeZone = 'Asia/Tokyo';
SELECT a, TIMESTAMPTZ '2025-03-01 15:00:00+00' IN (SELECT DATE '2025-03-02'),
  TIMESTAMPTZ '2025-03-01 15:00:00+00' IN (SELECT DATE '2025-03-01' + a) FROM n;
--> 1 | t | t
--> 2 | t | f

-- case: a UNION without recursion has the types of both sides
WITH RECURSIVE r AS (SELECT a FROM n UNION SELECT 1.5) SELECT count(*) FROM r;
--> 3

-- case: a correlated aggregate over no rows still has its row
SELECT a, (SELECT 1 FROM (SELECT max(v) AS m FROM w WHERE id > a + 5) x WHERE m IS NULL),
  (SELECT a FROM (SELECT max(v) AS m FROM w WHERE id > a + 5) x),
  (SELECT row_number() OVER () FROM (SELECT max(v) FROM w WHERE id > a + 5) x),
  (SELECT coalesce(m, 7) FROM (SELECT DISTINCT max(v) AS m FROM w WHERE id > a + 5) x),
  (SELECT a IN (max(v), 1) FROM w WHERE id > a + 5), (SELECT regr_count(k, id) FROM w WHERE id > a + 1) FROM n;
--> 1 | 1 | 1 | 1 | 7 | t | 1
--> 2 | 1 | 2 | 1 | 7 | NULL | 0

-- case: a semi or anti join is correlated
SELECT a, (SELECT count(*) FROM w SEMI JOIN (SELECT * FROM w WHERE id > a) x ON w.k = x.k),
  (SELECT count(*) FROM w ANTI JOIN (SELECT * FROM w WHERE id > a) x ON w.k = x.k) FROM n;
--> 1 | 3 | 0
--> 2 | 1 | 2

-- case: an interval is compared with all of a subquery's
SELECT a, a * INTERVAL '1 day' > ALL (SELECT id * INTERVAL '8 hours' FROM w) FROM n;
--> 1 | f
--> 2 | t

-- case: a list is compared with a subquery's after a NULL
CREATE TABLE t (id INT, l INT[]);
INSERT INTO t VALUES (1, ARRAY[1]), (2, NULL), (3, ARRAY[2]);
SELECT id, l > ANY (SELECT l FROM t) FROM t;
--> 1 | NULL
--> 2 | NULL
--> 3 | t

-- case: only the recursive part of a CTE is correlated
SELECT a, (WITH RECURSIVE r AS (SELECT DISTINCT id, k FROM w UNION SELECT k, 1 FROM r WHERE a > 1) SELECT sum(id) FROM r)
FROM n;
--> 1 | 6
--> 2 | 18

-- case: equal intervals are different outer values
CREATE TABLE t (id INT, i INTERVAL);
INSERT INTO t VALUES (1, '1 month'), (2, '30 days'), (3, NULL);
SELECT id, (SELECT DATE '2025-01-01' + i FROM n LIMIT 1), EXISTS (SELECT 1 FROM n WHERE day(DATE '2025-01-01' + i) = a),
  1 IN (SELECT day(DATE '2025-01-01' + i) FROM n) FROM t;
--> 1 | 2025-02-01 00:00:00 | t | t
--> 2 | 2025-01-31 00:00:00 | f | f
--> 3 | NULL | f | NULL

-- case: a correlated ROLLUP of no rows has its total
SELECT a, g.* FROM n, LATERAL (SELECT k, grouping(k), count(*) FROM w WHERE id > a + 1 GROUP BY ROLLUP (k)) g;
--> 1 | 6 | 0 | 1
--> 1 | NULL | 1 | 1
--> 2 | NULL | 1 | 0

-- case: EXISTS as one join
CREATE TABLE lines (id INT, basket INT, seller INT);
INSERT INTO lines VALUES (1, 1, 1), (2, 1, 2), (3, 2, 1), (4, 2, 1), (5, 3, NULL), (6, 3, 1), (7, NULL, 1), (8, NULL, 2);
SELECT id FROM lines a WHERE id < 8 AND EXISTS (FROM lines b WHERE b.basket = a.basket AND b.seller <> a.seller);
--> 1
--> 2
SELECT id FROM lines a WHERE id > 2 AND NOT EXISTS (FROM lines b WHERE b.basket = a.basket AND b.seller > a.seller - 1);
--> 5
--> 7
--> 8
SELECT id FROM lines a
WHERE id > 4 AND EXISTS (FROM lines b WHERE b.basket IS NOT DISTINCT FROM a.basket AND b.seller IS DISTINCT FROM a.seller);
--> 5
--> 6
--> 7
--> 8

-- case: EXISTS over far more rows than the outer query has
CREATE TABLE baskets AS SELECT * FROM (VALUES (1, 1), (2, 2), (3, 40), (4, NULL), (5, 900)) AS t(id, basket);
CREATE TABLE lines AS SELECT (i // 2)::INT AS basket, CASE WHEN i < 4 THEN 1 ELSE i END::INT AS seller FROM range(1000) t(i);
SELECT id FROM baskets b WHERE EXISTS (FROM lines l WHERE l.basket = b.basket AND l.seller % 2 = 0);
--> 2
--> 3
SELECT id FROM baskets b WHERE NOT EXISTS (FROM lines l WHERE l.basket = b.basket AND l.seller <> b.id);
--> 1
--> 4
--> 5

-- case: a correlated subquery has a full join
WITH c AS MATERIALIZED (SELECT range AS k FROM range(3)) SELECT k, (SELECT count(*) FROM c a FULL JOIN c b ON a.k = b.k WHERE a.k = o.k) FROM c o;
--> 0 | 1
--> 1 | 1
--> 2 | 1
SELECT a, (SELECT list(coalesce(x.id, 0) * 10 + coalesce(y.id, 0) ORDER BY x.id, y.id) FROM (FROM w WHERE id <= a) x FULL JOIN (FROM w WHERE id >= a) y ON x.id = y.id)
  FROM (FROM n UNION ALL SELECT NULL);
--> 1 | {11,2,3}
--> 2 | {10,22,3}
--> NULL | NULL
SELECT a, (SELECT count(*) FROM (FROM w WHERE id <= a) x FULL JOIN w y ON x.id = y.id + 1) FROM (FROM n UNION ALL SELECT NULL);
--> 1 | 4
--> 2 | 4
--> NULL | 3

-- case: an outer join's condition reads the outer query
SELECT a, (SELECT sum(y.v) FROM w x LEFT JOIN w y ON y.id = x.id + a), (SELECT count(x.id) FROM w x RIGHT JOIN w y ON y.id = x.id + a),
  (SELECT count(*) FROM w x FULL JOIN w y ON y.id = x.id + a), (SELECT count(*) FROM w x ANTI JOIN w y ON y.id = x.id + a) FROM n;
--> 1 | 110 | 2 | 4 | 1
--> 2 | 70 | 1 | 5 | 2
SELECT a, id, v FROM n, LATERAL (SELECT x.id, y.v FROM w x LEFT JOIN (FROM w WHERE id > a) y ON y.id = x.id + a WHERE x.id < 3);
--> 1 | 1 | 40
--> 1 | 2 | 70
--> 2 | 1 | 70
--> 2 | 2 | NULL

-- case: a correlated WITH table with a long IN list is copied for each reader
CREATE TABLE five AS SELECT i AS id, i % 3 AS a, i % 2 AS b FROM range(5) r(i);
SELECT id, (WITH c AS NOT MATERIALIZED (SELECT a AS x FROM five WHERE a <> o.b AND (id + o.b IN (0, 2, 4, 6, 8, 10, 12) OR o.b = 1))
  SELECT count(*) FROM c l, LATERAL (SELECT l.x FROM c r WHERE r.x = l.x)) FROM five o WHERE id < 4;
--> 0 | 2
--> 1 | 5
--> 2 | 2
--> 3 | 5

-- case: a correlated WITH table keeps to its outer row as a side of a join in a nested subquery
CREATE TABLE three AS FROM range(3) r(id);
SELECT id, (WITH c(x, n) AS MATERIALIZED (SELECT id, 0 UNION SELECT id, 1)
  SELECT sum(h.x) FROM c d, LATERAL (SELECT f.x FROM c f, c g WHERE d.x <> 5) h) FROM three;
--> 0 | 0
--> 1 | 8
--> 2 | 16
SELECT id, (WITH RECURSIVE c(x, n) AS (SELECT id, 0 UNION SELECT x, n + 1 FROM c WHERE n < 1)
  SELECT sum((SELECT count(*) FROM c f LEFT JOIN c g ON f.n = g.n WHERE d.x <> 5)) FROM c d) FROM three;
--> 0 | 4
--> 1 | 4
--> 2 | 4

-- case: ARRAY of a subquery sorts as that query would
SELECT ARRAY(SELECT DISTINCT id % 2 AS id FROM w ORDER BY id), ARRAY(SELECT coalesce(v, 0) AS v FROM w ORDER BY v),
  ARRAY(SELECT -id AS id FROM w ORDER BY w.id), ARRAY(SELECT DISTINCT k FROM w ORDER BY id DESC),
  ARRAY(SELECT -id AS id FROM w ORDER BY id LIMIT 2), ARRAY(SELECT DISTINCT k + 1 FROM w ORDER BY k + 1 DESC);
--> {0,1} | {0,40,70} | {-1,-2,-3} | {6,5} | {-3,-2} | {7,6}
SELECT a, ARRAY(SELECT DISTINCT id % 2 AS id FROM w WHERE id >= a ORDER BY id DESC) FROM n;
--> 1 | {1,0}
--> 2 | {1,0}

-- case: the largest limit is none, also beside an offset
SELECT a, id FROM n, LATERAL (SELECT id FROM w WHERE id >= a ORDER BY id LIMIT 9223372036854775807 OFFSET 1) later;
--> 1 | 2
--> 1 | 3
--> 2 | 3
SELECT count(*) FROM (SELECT id FROM w ORDER BY id LIMIT 9223372036854775807 OFFSET 1) later;
--> 2

-- case: the total of a correlated subquery without rows has its GROUPING
SELECT a, (SELECT grouping(k) FROM w WHERE id < -a GROUP BY ROLLUP (k)) FROM n;
--> 1 | 1
--> 2 | 1

-- case: a correlated limit as a side of EXCEPT or INTERSECT counts rows, and tests no column
SELECT a, (SELECT sum(v) FROM ((SELECT id::BIGINT * 10 + a AS v FROM w ORDER BY 1 LIMIT 2) EXCEPT SELECT 10 + id FROM w WHERE id <= a) kept) FROM n;
--> 1 | 21
--> 2 | 22
SELECT a, (SELECT sum(v) FROM (SELECT 20::BIGINT + id AS v FROM w WHERE id <= a INTERSECT (SELECT id::BIGINT * 10 + a FROM w ORDER BY 1 LIMIT 2)) kept) FROM n;
--> 1 | 21
--> 2 | 22

-- case: a column that a subquery's table lacks is a missing column
SELECT (SELECT s.nothing FROM w s) FROM n;
--> ERROR 42703
SELECT (SELECT (SELECT s.nothing) FROM (SELECT 1 AS one) s) FROM n;
--> ERROR 42703
SELECT (SELECT nowhere.id FROM w) FROM n;
--> ERROR 42P01
