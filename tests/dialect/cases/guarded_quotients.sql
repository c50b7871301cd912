CREATE TABLE t AS SELECT i AS id, nullif(i % 5, 4) AS n, nullif(i % 7, 6) AS m, (i / 4.0)::numeric(9, 2) AS a FROM generate_series(1, 5000) i;
SELECT id, round(m / nullif(n, 0.0), 6), m / nullif(n, 0), m / nullif(n, 0::float8), m / nullif(n, 0::real), m / nullif(n, '0') FROM t WHERE id < 40;
SELECT id, nullif(a, 0::float8) / 3, round(nullif(n, a) / 2, 2), nullif(n, (SELECT min(m) FROM t)) / 2 FROM t WHERE id < 40;
SELECT n, round(sum(m) / nullif(sum(n), 0.0), 6), round(count(m) / nullif(count(*), 0.00), 6) FROM t GROUP BY n;
SELECT n <> 0 AND m / n > 1, n = 0 OR m / n > 1, m > 2 AND n <> 0 AND a / n > 500, NOT (n = 0 OR m < 3 OR id % n = 0), count(*), sum(id) FROM t GROUP BY 1, 2, 3, 4;
SELECT CASE WHEN id % 3 = 0 THEN n <> 0 AND (m = 0 OR id / n / m > 300) END, count(*), sum(id) FROM t GROUP BY 1;
SELECT bool_or(id < 0 AND 1 / (id - id) > 0), bool_and(id > 0 AND 9000 / id > 0) FROM t;

CREATE TABLE coded_lines AS SELECT id, CASE WHEN id % 7 = 0 THEN 'n/a' ELSE '5' END AS code,
  CASE WHEN id % 7 = 0 THEN 2000000000 ELSE 2 END AS qty, (CASE WHEN id % 7 = 0 THEN 1e200 ELSE 2 END)::float8 AS rate FROM generate_series(1, 100) id;
-- A term that can fail runs after those that are written before it.
SELECT count(*) FROM coded_lines WHERE id % 7 <> 0 AND code::int > id % 2;
SELECT count(*) FROM coded_lines WHERE id % 7 BETWEEN 1 AND 6 AND code::int > id % 2 AND id > 3;
SELECT count(*) FROM coded_lines WHERE id % 7 > 0 AND (7 - id % 7) BETWEEN 1 AND 6 AND code::int IN (5, id);
SELECT count(*) FROM coded_lines WHERE length(code) = 1 AND code::int > 2;
SELECT count(*) FROM coded_lines WHERE id % 7 <> 0 AND qty * qty > id % 2;
SELECT count(*) FROM coded_lines WHERE id % 7 <> 0 AND rate * rate > sqrt(id % 2);
SELECT code FROM coded_lines GROUP BY code HAVING count(*) > 20 AND code::int < count(*);
SELECT count(*) FROM coded_lines a JOIN coded_lines b ON a.id = b.id AND a.id % 7 <> 0 AND a.code::int > b.id % 2;
SELECT count(*) FROM coded_lines a LEFT JOIN coded_lines b ON a.id = b.id AND b.id % 7 <> 0 AND b.code::int > b.id % 2;
UPDATE coded_lines SET qty = 3 WHERE id % 7 <> 0 AND code::int > id % 2;
DELETE FROM coded_lines WHERE id % 7 <> 0 AND code::int > id % 9;
SELECT qty, count(*) FROM coded_lines GROUP BY qty;
