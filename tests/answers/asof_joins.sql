CREATE TABLE n (a INT);
INSERT INTO n VALUES (1), (2);
CREATE TABLE s (k INT, t INT, c TEXT);
INSERT INTO s VALUES (1, 5, 'x');
CREATE TABLE p (k INT, t INT, c TEXT, price INT);
INSERT INTO p VALUES (1, 3, 'x', 30), (1, 4, 'y', 40);
CREATE TABLE w (id INT, k INT, v INT);
INSERT INTO w VALUES (1, 5, NULL), (2, 5, 40), (3, 6, 70);

-- case: the match is the nearest row that meets the whole condition
SELECT price FROM s ASOF LEFT JOIN p ON s.t >= p.t AND (s.c = p.c OR p.c = 'any');
--> 30
SELECT price FROM s ASOF JOIN p ON s.k = p.k AND s.t >= p.t AND s.t - p.t < 3;
--> 40
SELECT price FROM s ASOF JOIN p ON s.t >= p.t AND s.t - p.t > 1;
--> 30
SELECT c FROM s ASOF SEMI JOIN p ON s.t >= p.t AND s.t * p.t > 9;
--> x
SELECT c FROM s ASOF ANTI JOIN p ON s.t >= p.t AND s.t * p.t < 16;
--> NO ROWS
SELECT * FROM p a ASOF JOIN p b ON a.c = b.c AND a.t >= b.t AND a.t - b.t > 5;
--> NO ROWS

-- case: an outer join keeps the right rows that fail a condition of their own
SELECT s.t, price FROM s ASOF RIGHT JOIN p ON s.t >= p.t AND price < 35;
--> 5 | 30
--> NULL | 40

-- case: a tolerance ends the search, or this would test 45 billion pairs
SELECT count(r.t) FROM range(0, 3000000, 10) l(t) ASOF LEFT JOIN range(5, 3000000, 10) r(t) ON l.t >= r.t AND l.t - r.t < 3;
--> 0

-- case: NULL keys
SELECT count(*) FROM w a ASOF JOIN w b ON a.v IS NOT DISTINCT FROM b.v AND a.k >= b.k;
--> 3
SELECT count(b.id) FROM w a ASOF FULL JOIN w b ON a.k = b.k AND a.v = b.v AND a.id >= b.id WHERE a.id = 1;
--> 0
SELECT id FROM w ASOF ANTI JOIN p ON v >= price;
--> 1

-- case: a set operation as input
SELECT price FROM (FROM n EXCEPT ALL SELECT 1) e ASOF JOIN p ON a <= t;
--> 30
SELECT a FROM p ASOF JOIN (FROM n INTERSECT ALL SELECT 1) e ON a <= t;
--> 1
--> 1

-- case: subqueries in the condition
SELECT price FROM s ASOF JOIN p ON s.t >= p.t AND s.t - p.t >= (SELECT max(a) FROM n);
--> 30
SELECT price FROM s ASOF JOIN p ON s.t >= p.t AND (s.c = 'none' OR EXISTS (FROM w WHERE id = p.t));
--> 30

-- case: a subquery in the condition reads both sides
FROM range(2, 3) l(t) ASOF JOIN range(3) r(t) ON l.t >= r.t AND l.t + r.t IN (SELECT 3);
--> 2 | 1
SELECT price FROM s ASOF JOIN LATERAL (FROM p WHERE p.k = s.k) q ON s.t >= q.t AND q.t IN (SELECT id FROM w);
--> 30

-- case: an outer column in the condition
SELECT a, (SELECT price FROM s ASOF JOIN p ON s.t - a >= p.t) FROM n;
--> 1 | 40
--> 2 | 30
SELECT a, (SELECT count(*) FROM s ASOF FULL JOIN p ON s.t >= p.t AND EXISTS (SELECT 1 WHERE p.t = a + 3)) FROM n;
--> 1 | 2
--> 2 | 3

-- case: a correlated right side
SELECT a, (SELECT price FROM s ASOF JOIN (FROM p WHERE t <= a + 2) q ON s.t >= q.t) FROM n;
--> 1 | 30
--> 2 | 40
SELECT a, (SELECT max(price) FILTER (s.t = 5) FROM s ASOF RIGHT JOIN (FROM p WHERE t <= a + 2) q ON s.t >= q.t) FROM n;
--> 1 | 30
--> 2 | 40

-- case: a lateral right side
SELECT l.t, r.t FROM (VALUES (1), (5), (5)) l(t) ASOF JOIN LATERAL (SELECT l.t - a FROM n) r(t) ON l.t >= r.t;
--> 1 | 0
--> 5 | 4
--> 5 | 4
SELECT id, price FROM w ASOF LEFT JOIN LATERAL (FROM p WHERE price > id * 15) q ON q.t > w.id;
--> 1 | 30
--> 2 | 40
--> 3 | NULL

-- case: a day of 25 hours is within a tolerance that 24.5 hours exceed
-- only in duckdb
SET TimeZone = 'Europe/Berlin';
SELECT x FROM (SELECT TIMESTAMPTZ '2025-10-26 12:00') l(t)
ASOF JOIN (VALUES (TIMESTAMPTZ '2025-10-25 12:00', 1), (TIMESTAMPTZ '2025-10-25 12:30', 2)) r(t, x)
ON l.t >= r.t AND l.t - r.t <= INTERVAL 1 DAY;
--> 1

-- case: unmatched right rows do not inherit the NULLs of matched ones
SELECT count(*), count(v) FROM range(2048) l(t)
ASOF RIGHT JOIN (SELECT range AS t, CASE WHEN range >= 2048 THEN 1 END AS v FROM range(3000)) r ON l.t >= r.t;
--> 3000 | 952
