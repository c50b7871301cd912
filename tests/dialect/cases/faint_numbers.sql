CREATE TABLE quotes (id int, item text, age numeric(9, 2), price int);
INSERT INTO quotes VALUES (1, 'old', 45, 1), (2, 'old', 46, 2), (3, 'old', 47, 4), (4, 'older', 120, 3), (5, 'older', 119, 9), (6, 'older', 121.5, -2),
  (7, 'new', 0.5, 10), (8, 'new', 2, 20), (9, 'new', 300, 30), (10, 'new', NULL, 1), (11, 'free', 50, 0);

-- Weights that decay give the right means and shares, however small they all are.
SELECT item, round(sum(exp(-age) * price) / sum(exp(-age)), 9) FROM quotes GROUP BY item;
SELECT item, round(sum(price * power(0.5, age)) / nullif(sum(power(0.5, age)), 0), 9) FROM quotes GROUP BY ROLLUP (item);
SELECT id, round(100 * (exp(-age) / sum(exp(-age)) OVER (PARTITION BY item)), 8)::text FROM quotes;
WITH w AS MATERIALIZED (SELECT item, price, exp(-age) AS weight FROM quotes), totals AS (SELECT item, avg(weight) AS mean FROM w GROUP BY item)
SELECT item, price, round(weight / mean, 9) FROM w JOIN totals USING (item);
SELECT round(sum(w * price) / sum(w), 9) FROM (SELECT exp(-age) AS w, price FROM quotes WHERE id < 3 UNION ALL SELECT 0.5 ^ (age + 20), price FROM quotes WHERE id = 3) t;
SELECT id, round(exp(-age) * 1e20, 9), round(ln(exp(-age)), 9), round(sqrt(exp(-age)) * 1e10, 9), round((exp(-age)::float8 * 1e20)::numeric, 9) FROM quotes WHERE id < 7;
SELECT id, round(exp(-age) / lag(exp(-age)) OVER (ORDER BY id), 9) FROM quotes WHERE id < 4;
SELECT round(max(exp(-age)) / min(exp(-age)), 9) FROM quotes WHERE item = 'older';

-- They compare and sort by their true values.
SELECT count(*) FROM quotes WHERE exp(-age - 1) > 0;
SELECT item FROM quotes GROUP BY item HAVING sum(exp(-age) * price) > 0;
SELECT id, exp(-age) > exp(-age - 1), exp(-age) = exp(-age), power(0.1, id + 8) = 0.0000000001 FROM quotes;
SELECT id FROM quotes ORDER BY exp(-age) * price DESC, id;
SELECT item FROM quotes GROUP BY item ORDER BY sum(exp(-age) * price) LIMIT 3;
(SELECT id, round(exp(-age), 5) FROM quotes ORDER BY exp(-age) LIMIT 2) UNION ALL SELECT 0, 0.00000 ORDER BY 1;
SELECT id, rank() OVER (ORDER BY exp(-age)) FROM quotes;
SELECT string_agg(id::text, ',' ORDER BY exp(-age)) FROM quotes;
SELECT DISTINCT ON (item) item, id FROM quotes ORDER BY item, exp(-age);
SELECT id, (SELECT count(*) FROM quotes b WHERE b.item = a.item AND exp(-b.age) * a.price > 0) FROM quotes a;
WITH RECURSIVE r(n, w) AS (SELECT 1, exp(-age) FROM quotes WHERE id = 1 UNION ALL SELECT n + 1, w * 0.5 FROM r WHERE n < 9 AND w > 0) SELECT count(*) FROM r;

-- A small power that 20 places hold stays exact.
SELECT id, round(1234567890123456789 * power(10.0, -id - 7), 18) FROM quotes;
SELECT count(DISTINCT power(0.1, n)) FROM generate_series(1, 20) n;
SELECT count(*) FROM (SELECT DISTINCT exp(-age) FROM quotes WHERE age < 5) t;
SELECT id, (100 / power(1.05, id))::text FROM quotes;

-- refused 22003
SELECT count(DISTINCT power(0.1, n)) FROM generate_series(21, 23) n;
-- refused 22003
SELECT count(*) FROM quotes GROUP BY exp(-age);
-- refused 22003
SELECT DISTINCT exp(-age) FROM quotes;
-- refused 22003
SELECT count(*) FROM quotes a JOIN quotes b ON exp(-a.age) = exp(-b.age);
-- refused 22003
SELECT round(sum(exp(-age * 20) * price) / sum(exp(-age * 20)), 3) FROM quotes WHERE item = 'old';

CREATE TABLE specks (x numeric, price int);
INSERT INTO specks VALUES (0.00000000012, 1), (0.00000000019, 2);
-- bug 7320
SELECT round(sum(x * x * price) / sum(x * x), 3) FROM specks;
-- bug 7320
SELECT count(*) FROM (SELECT exp(-age) FROM quotes UNION SELECT 1) t;
-- bug 7320
SELECT id FROM quotes ORDER BY exp(-age * 16), id;
