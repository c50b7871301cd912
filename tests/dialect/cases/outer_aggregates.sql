CREATE TABLE t AS SELECT i AS id, i % 3 AS g FROM generate_series(1, 8) i;
CREATE TABLE u AS SELECT i AS k, i % 2 AS h FROM generate_series(1, 3) i;

-- An aggregate belongs to the nearest query whose columns it reads, also in its subqueries.
SELECT (SELECT array_agg(DISTINCT (SELECT t.g))) FROM t;
SELECT (SELECT sum(t.id + (SELECT t.g))) FROM t;
SELECT (SELECT sum((SELECT (SELECT t.g)))) FROM t;
SELECT (SELECT (SELECT sum((SELECT t.g)))) FROM t;
SELECT (SELECT (SELECT sum((SELECT t.g + u.k))) FROM u) FROM t;
SELECT (SELECT (SELECT sum(t.g + (SELECT u.k))) FROM u) FROM t;
SELECT (SELECT k + sum((SELECT t.g)) FROM u WHERE k = 1) FROM t;
SELECT (SELECT k FROM u WHERE k = max((SELECT t.g))) FROM t;
SELECT g, (SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM u WHERE k = id))) FROM t GROUP BY g;
SELECT g, (SELECT count(*) FILTER (WHERE 1 = ANY (ARRAY[id, g]))) FROM t GROUP BY g;
WITH w AS (SELECT 5 AS x) SELECT (SELECT sum((SELECT x + t.g FROM w))) FROM t;

-- These stay where they are.
SELECT (SELECT sum(t.id + (SELECT u.k)) FROM u) FROM t;
SELECT (SELECT sum((SELECT u.k + t.id)) FROM u) FROM t;
SELECT (SELECT sum(u.k + (SELECT t.id)) FROM u) FROM t;
SELECT (SELECT sum((SELECT 1)) + t.id FROM u WHERE k < t.id) FROM t;
SELECT (SELECT bool_or(id = ANY (ARRAY[k, h])) FROM u) FROM t;

-- In HAVING, its columns need not be grouped.
SELECT g FROM t GROUP BY g HAVING (SELECT sum((SELECT t.id))) > 10;
SELECT g FROM t GROUP BY g HAVING (SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM u WHERE k + 1 = id))) > 0 AND g < 2;
SELECT g FROM t GROUP BY g HAVING EXISTS (SELECT FROM u WHERE k = min((SELECT t.id)) + g);
