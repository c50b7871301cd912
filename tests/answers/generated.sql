-- The smallest forms of what random queries have found (docs/differential-testing.md).

-- case: a correlated subquery over a view joins on a cast, and does not try 40 billion pairs
CREATE TABLE codes AS SELECT (2 * i)::TEXT AS code FROM range(200000) r(i);
CREATE TABLE items AS SELECT i AS id FROM range(200000) r(i);
SELECT count(*) FROM codes WHERE EXISTS (SELECT 1 FROM (SELECT id AS n FROM items) WHERE TRY_CAST(code AS INT) = n);
--> 100000
SELECT count(*) FROM codes WHERE NOT EXISTS (SELECT 1 FROM (SELECT id AS n FROM items) WHERE code::INT = n);
--> 100000

-- case: a cast that joins two tables sees no row that an inner filter hides
CREATE TABLE codes (code TEXT, is_number BOOLEAN);
INSERT INTO codes VALUES ('1', true), ('one', false);
SELECT n FROM (SELECT code, n FROM (FROM codes WHERE is_number), range(3) r(n)) WHERE code::INT = n;
--> 1

-- case: neighbouring zeros keep their signs
CREATE TABLE zeros AS SELECT i, (CASE WHEN i % 100 < 70 THEN '0.0' ELSE '-0.0' END)::DOUBLE AS x FROM range(130000) r(i);
SELECT signbit(x), count(*), min(i % 100), max(i % 100) FROM zeros GROUP BY 1 ORDER BY 1;
--> f | 91000 | 0 | 69
--> t | 39000 | 70 | 99

-- case: a value beyond one bound is not between them, even if the other is NULL
CREATE TABLE t (id INT, v INT, top INT);
INSERT INTO t VALUES (1, 1, NULL), (2, NULL, 9), (3, 1, 9);
SELECT id, (SELECT max(v) FROM t) BETWEEN 2 AND top, (SELECT v) BETWEEN top AND 0 FROM t ORDER BY id;
--> 1 | f | f
--> 2 | f | NULL
--> 3 | f | f
SELECT id FROM t WHERE (SELECT v FROM t i WHERE i.id = t.id) NOT BETWEEN 2 AND top ORDER BY id;
--> 1
--> 3
