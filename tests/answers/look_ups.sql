-- Plans that scan again, or look up, instead of moving the facts. Each INSERT makes a file.
CREATE TABLE shops AS FROM (VALUES (1, 'north'), (2, 'north'), (3, 'south'), (4, 'west'), (NULL, 'east')) t(id, region);
CREATE TABLE sale (day INTEGER, shop INTEGER, amount INTEGER);
INSERT INTO sale SELECT 1 + i // 50, 1, 1 FROM range(100) t(i);
INSERT INTO sale SELECT 3 + i // 50, CASE WHEN i < 90 THEN 2 ELSE 3 END, CASE WHEN i < 90 THEN 2 END FROM range(100) t(i);
INSERT INTO sale SELECT CASE WHEN i < 95 THEN 5 + i // 50 END, CASE WHEN i < 80 THEN 9 END, 3 FROM range(100) t(i);

-- case: a dimension's rows without facts keep their groups
SELECT region, count(day), sum(amount * 2), count(DISTINCT day), max(day + id) FROM shops LEFT JOIN sale ON shop = id GROUP BY 1 ORDER BY 1;
--> east | 0 | NULL | 0 | NULL
--> north | 190 | 560 | 4 | 6
--> south | 10 | NULL | 1 | 7
--> west | 0 | NULL | 0 | NULL
SELECT region, count(day) FROM shops LEFT JOIN sale ON shop = id AND day = 1 WHERE id < 4 GROUP BY ROLLUP (1) ORDER BY 1;
--> north | 50
--> south | 0
--> NULL | 50

-- case: aggregates and filters that see the padding
SELECT region, count(*), sum(coalesce(amount, 1)), sum(id) FROM shops LEFT JOIN sale ON shop = id WHERE id > 1 GROUP BY 1 ORDER BY 1;
--> north | 90 | 180 | 180
--> south | 10 | 10 | 30
--> west | 1 | 1 | 4
SELECT region, count(day) FROM shops LEFT JOIN sale ON shop = id WHERE day IS NULL GROUP BY 1 ORDER BY 1;
--> east | 0
--> west | 0
SELECT day, count(amount) FROM shops LEFT JOIN sale ON shop = id WHERE id = 1 GROUP BY 1 ORDER BY 1;
--> 1 | 50
--> 2 | 50

-- case: a common table with several readers
WITH base AS (SELECT s.*, region FROM sale s JOIN shops ON id = shop WHERE day > 1), late AS (FROM base WHERE day > 3)
SELECT (SELECT count(*) FROM base), (SELECT sum(amount) FROM late), (SELECT count(DISTINCT region) FROM late);
--> 150 | 80 | 2
WITH drawn AS (SELECT random() AS r FROM sale) SELECT (SELECT max(r) FROM drawn) = (SELECT max(r) FROM drawn WHERE r >= 0);
--> t

-- case: subqueries on a small table
SELECT (SELECT region FROM shops WHERE id = shop), count(*) FROM sale WHERE day > 2 GROUP BY 1 ORDER BY 1;
--> north | 90
--> south | 10
--> NULL | 95
SELECT EXISTS (FROM shops WHERE id = shop AND region = 'north'), count(*) FROM sale WHERE amount > 1 GROUP BY 1 ORDER BY 1;
--> f | 100
--> t | 90
SELECT count(*) FROM sale WHERE day > 2 AND NOT EXISTS (FROM shops WHERE id = shop);
--> 95
SELECT sum((SELECT count(*) FROM shops WHERE id = shop)) FROM sale WHERE day > 3;
--> 50

-- case: a subquery on the same table
SELECT shop, count(*) FROM sale s WHERE amount > 0 AND day > (SELECT avg(day) FROM sale WHERE shop = s.shop) GROUP BY 1 ORDER BY 1;
--> 1 | 50
--> 2 | 40
--> 9 | 30

-- case: a scalar subquery fails only for a row that finds several
CREATE TABLE twin AS FROM (VALUES (1, 10), (1, 11), (2, 20)) t(id, n);
SELECT sum((SELECT n FROM twin WHERE id = shop)) FROM sale WHERE day > 2;
--> 1800
SELECT sum((SELECT n FROM twin WHERE id = shop)) FROM sale WHERE day > 1;
--> ERROR 21000

-- case: a few bands
SELECT name, count(*) FROM sale JOIN (VALUES ('a', 1, 3), ('b', 2, 5), ('c', 7, 9), ('d', NULL, 9)) b(name, low, high)
ON day >= low AND day < high GROUP BY 1 ORDER BY 1;
--> a | 100
--> b | 150

-- case: bounds from a subquery
SELECT count(*), min(day) FROM sale WHERE day > (SELECT max(day) - 3 FROM sale);
--> 145 | 4
SELECT count(*) FROM sale WHERE (SELECT min(day) + 2 FROM sale) >= day;
--> 150
SELECT count(*) FROM sale WHERE day < (SELECT max(day) FROM sale WHERE amount > 7);
--> 0

-- case: extremes need only some files
SELECT min(day), max(day), count(*) FROM sale;
--> 1 | 6 | 300
SELECT max(day), count(*) FROM sale WHERE day < 6;
--> 5 | 250
SELECT max(day) FROM sale WHERE amount = 2;
--> 4
DELETE FROM sale WHERE day >= 5;
SELECT max(day), count(*) FROM sale;
--> 4 | 205
