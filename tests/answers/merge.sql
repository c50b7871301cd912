CREATE TABLE t (id INT, v INT);
INSERT INTO t VALUES (1, 10), (2, 20);
CREATE TABLE f (id INT, v INT);
INSERT INTO f VALUES (1, 11), (3, 33);

-- case: a subquery sets the rows that the source lacks
MERGE INTO t USING f ON t.id = f.id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = (SELECT max(v) FROM f);
SELECT * FROM t;
--> 1 | 10
--> 2 | 33

-- case: every clause has a correlated subquery
MERGE INTO t USING f ON t.id = f.id
WHEN MATCHED AND EXISTS (SELECT 1 FROM f g WHERE g.v > f.v) THEN UPDATE SET v = (SELECT sum(g.v + f.v + t.v) FROM f g)
WHEN NOT MATCHED AND f.v IN (SELECT v FROM f g WHERE g.id = f.id)
  THEN INSERT VALUES (f.id, (SELECT count(*) FROM f g WHERE g.id <= f.id))
WHEN NOT MATCHED BY SOURCE AND t.v > ANY (SELECT v FROM f) THEN UPDATE SET v = (SELECT min(v) FROM f WHERE id > t.id);
SELECT * FROM t;
--> 1 | 86
--> 2 | 33
--> 3 | 2

-- case: a condition compares whole rows
MERGE INTO t USING f ON t.id = f.id WHEN MATCHED AND t <> f THEN DELETE;
SELECT * FROM t;
--> 2 | 20

-- case: the join's condition has a subquery
MERGE INTO t USING f ON t.id = f.id AND f.v = (SELECT min(v) FROM f) WHEN MATCHED THEN UPDATE SET v = 0;
SELECT * FROM t;
--> 1 | 0
--> 2 | 20
MERGE INTO t USING f ON t.id = f.id AND t.v IN (SELECT 0) AND f.v < (SELECT max(v) FROM f)
WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED BY SOURCE THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.v);
SELECT * FROM t;
--> 1 | 1
--> 3 | 33

-- case: a clause is evaluated only for the rows that reach it
CREATE TABLE raw (id INT, v TEXT);
INSERT INTO raw VALUES (1, '7'), (2, 'gone'), (3, 'none'), (4, '4');
MERGE INTO t USING raw ON t.id = raw.id
WHEN MATCHED AND raw.v = 'gone' THEN DELETE
WHEN MATCHED AND raw.v::INT > 0 THEN UPDATE SET v = raw.v::INT
WHEN NOT MATCHED AND raw.v <> 'none' THEN INSERT VALUES (raw.id, raw.v::INT);
SELECT * FROM t;
--> 1 | 7
--> 4 | 4

-- case: a clause after one without a condition is refused, and does not run first
MERGE INTO t USING f ON t.id = f.id WHEN MATCHED THEN DO NOTHING WHEN MATCHED AND f.v > 0 THEN DELETE;
--> ERROR 42601

-- case: so it is for rows that the table lacks
MERGE INTO t USING f ON t.id = f.id WHEN NOT MATCHED THEN DO NOTHING WHEN NOT MATCHED AND f.v > 0 THEN INSERT;
--> ERROR 42601

-- case: and for rows that the source lacks
MERGE INTO t USING f ON t.id = f.id
WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = 0 WHEN NOT MATCHED BY SOURCE AND t.v > 0 THEN DELETE;
--> ERROR 42601

-- case: a clause without a condition may come before those of another kind
MERGE INTO t USING f ON t.id = f.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND f.v > 0 THEN INSERT;
SELECT * FROM t;
--> 2 | 20
--> 3 | 33

-- case: a bare name means the side that has a row
CREATE TABLE kept AS FROM (VALUES (1, 10), (2, 20), (5, 50)) v(id, n);
CREATE TABLE fresh AS FROM (VALUES (2, 21), (3, 31), (4, 41)) v(id, n);
MERGE INTO kept USING fresh ON kept.id = fresh.id
  WHEN NOT MATCHED AND id = 3 THEN INSERT VALUES (id, n + (SELECT count(*) FROM range(9) WHERE range < id))
  WHEN NOT MATCHED BY SOURCE AND id = 1 THEN UPDATE SET n = n + id;
FROM kept;
--> 1 | 11
--> 2 | 20
--> 3 | 34
--> 5 | 50
MERGE INTO kept USING fresh a JOIN fresh b USING (id) ON kept.id = a.id
  WHEN NOT MATCHED THEN INSERT (id) VALUES (id) WHEN NOT MATCHED BY SOURCE AND id + n = 55 THEN DELETE;
SELECT count(*), sum(id) FROM kept;
--> 4 | 10
MERGE INTO kept USING fresh ON kept.id = fresh.id WHEN NOT MATCHED THEN INSERT VALUES (id, n) WHEN MATCHED THEN UPDATE SET n = n;
--> ERROR 42702
MERGE INTO kept USING fresh a JOIN fresh b USING (id) ON kept.id = a.id WHEN NOT MATCHED THEN INSERT VALUES (id, n);
--> ERROR 42702

-- case: a clause's subquery raises nothing for the rows of other clauses
CREATE TABLE kept AS FROM (VALUES (1, 'old'), (2, 'old'), (5, '1')) v(id, name);
CREATE TABLE fresh AS FROM (VALUES (1, '1'), (2, 'gone'), (3, 'new')) v(id, code);
CREATE TABLE names AS FROM (VALUES (1, 'a'), (2, 'b'), (2, 'c'), (3, 'd')) v(k, word);
MERGE INTO kept USING fresh ON kept.id = fresh.id
  WHEN MATCHED AND code = 'gone' THEN DELETE
  WHEN MATCHED AND EXISTS (FROM names WHERE k = code::INT) THEN UPDATE SET name = (SELECT word FROM names WHERE k = code::INT)
  WHEN MATCHED THEN UPDATE SET name = (SELECT word FROM names)
  WHEN NOT MATCHED THEN INSERT VALUES (fresh.id, (SELECT word FROM names WHERE k = fresh.id))
  WHEN NOT MATCHED BY SOURCE THEN UPDATE SET name = (SELECT word FROM names WHERE k = name::INT);
FROM kept;
--> 1 | a
--> 3 | d
--> 5 | a
MERGE INTO kept USING fresh ON kept.id = fresh.id WHEN NOT MATCHED THEN INSERT VALUES (0, (SELECT word FROM names WHERE k = fresh.id));
--> ERROR 21000
MERGE INTO kept USING fresh ON kept.id = fresh.id
  WHEN MATCHED THEN UPDATE SET name = (SELECT upper(word) FROM names WHERE k = fresh.id) WHEN NOT MATCHED THEN INSERT VALUES (fresh.id, code);
FROM kept;
--> 1 | A
--> 2 | gone
--> 3 | D
--> 5 | a

-- case: a subquery in a term of ON that reads both sides leaves the other rows unmatched
MERGE INTO t USING f ON t.id = f.id AND abs(t.v - f.v) < (SELECT max(id) FROM f)
WHEN MATCHED THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = 0;
SELECT * FROM t;
--> 2 | 0

-- case: so does a correlated one, also beside the clauses' own subqueries
MERGE INTO t USING f ON EXISTS (SELECT 1 FROM f g WHERE g.id = t.id AND g.v = f.v)
WHEN MATCHED THEN UPDATE SET v = f.v WHEN NOT MATCHED THEN INSERT VALUES (f.id, f.v)
WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = (SELECT t.v + max(id) FROM f);
SELECT * FROM t;
--> 1 | 11
--> 2 | 23
--> 3 | 33
