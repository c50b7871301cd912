-- Each range is over ten standard deviations wide on either side.
CREATE TABLE t WITH (file_rows = 5000, auto_compact = false) AS SELECT range AS id, range % 1000 AS k FROM range(20000);

-- case: a random condition runs once for each row that reaches it
SELECT count(*) FROM (SELECT id FROM t EXCEPT SELECT id FROM t) WHERE random() < 0.5;
--> 0
SELECT count(*) BETWEEN 340 AND 660 FROM (SELECT DISTINCT k FROM t) WHERE random() + k * 0 < 0.5;
--> t
SELECT count(*) BETWEEN 340 AND 660 FROM (SELECT k FROM t UNION SELECT 1) WHERE random() < 0.5;
--> t
SELECT count(*) BETWEEN 340 AND 660 FROM (SELECT unnest(range(1000))) WHERE random() < 0.5;
--> t
SELECT count(DISTINCT a.id), count(*) BETWEEN 9250 AND 10750 FROM t a, t b
WHERE a.id < 200 AND b.id < 100 AND random() + a.id * 0 < 0.5;
--> 200 | t
SELECT count(DISTINCT a.k) FROM t a JOIN t b ON a.id = b.k WHERE a.id < 200 AND random() + a.k * 0 < 0.9;
--> 200
SELECT DISTINCT count(*) FROM (SELECT id FROM t WHERE id < 200 AND random() < 0.5) a JOIN t b ON a.id = b.k GROUP BY a.id;
--> 20

-- case: each call of random is its own
SELECT count(*) BETWEEN 4350 AND 5650 FROM t WHERE random() < 0.5 AND random() < 0.5;
--> t
SELECT count(*) BETWEEN 4350 AND 5650 FROM t WHERE random() < 0.5 AND random() > 0.5;
--> t
SELECT count(*) BETWEEN 14350 AND 15650 FROM t WHERE random() < 0.5 OR random() < 0.5;
--> t
SELECT count(*) FROM t WHERE floor(random() * 2) IN (0, 1);
--> 20000

-- case: a random operand is drawn once
SELECT count(CASE floor(random() * 3) WHEN 0 THEN k WHEN 1 THEN id WHEN 2 THEN 0 END) FROM t;
--> 20000
SELECT min(x), count(x) BETWEEN 9000 AND 11000 FROM (SELECT nullif(floor(random() * 2)::INT, 0) AS x FROM t);
--> 1 | t

-- case: two sums of random numbers differ
SELECT a = b FROM (SELECT sum(random()) AS a, sum(random()) AS b FROM t);
--> f

-- case: a call in a lambda is drawn once for all readers, and for each place that has it
WITH issued AS (SELECT id, [uuid() FOR i IN range(1 + id % 3)] AS tickets FROM t) SELECT count(*) FROM (FROM issued EXCEPT FROM issued);
--> 0
SELECT count(*) FILTER (a = b) FROM (SELECT [uuid() FOR i IN [id]] AS a, [uuid() FOR i IN [id]] AS b FROM t);
--> 0

-- case: the alias of a random aggregate is that aggregate
SELECT count(*) FILTER (k <= 0.5), count(*) > 0 FROM (SELECT avg(random()) AS k FROM range(400) r(i) GROUP BY i HAVING k > 0.5);
--> 0 | t
SELECT count(*) FROM (SELECT avg(random()) AS k FROM range(400) r(i) GROUP BY i HAVING k = k);
--> 400

-- case: a sample has its size, and comes from the whole table
-- Twenty fair draws lie within a fifth of the range once in a trillion times.
CREATE TABLE many AS SELECT i FROM range(330001) r(i);
SELECT count(DISTINCT i), max(i) - min(i) > 66000 FROM (FROM many USING SAMPLE 20 ROWS);
--> 20 | t
SELECT count(DISTINCT i), max(i) - min(i) > 66000 FROM (FROM many USING SAMPLE 1 PERCENT (reservoir));
--> 3300 | t
SELECT count(DISTINCT i) FROM (FROM many USING SAMPLE 9000 ROWS) UNION ALL SELECT count(*) FROM (FROM many USING SAMPLE 0 ROWS)
UNION ALL SELECT count(*) FROM (FROM range(7) USING SAMPLE 9 ROWS) UNION ALL SELECT count(*) FROM (FROM many USING SAMPLE 100 PERCENT (reservoir));
--> 9000
--> 0
--> 7
--> 330001
SELECT (SELECT count(*) FROM range(9) USING SAMPLE 2 ROWS) FROM range(2) GROUP BY (SELECT count(*) FROM range(9) USING SAMPLE 5 ROWS);
--> 2
