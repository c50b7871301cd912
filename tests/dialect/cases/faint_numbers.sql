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
SELECT round(sum(exp(-age * 20) * price) / sum(exp(-age * 20)), 3) FROM quotes WHERE item = 'old';

-- Keys are told apart by their true values.
SELECT count(*) FROM quotes GROUP BY exp(-age);
SELECT item, count(*), grouping(exp(-age)) FROM quotes GROUP BY ROLLUP (item, exp(-age));
SELECT count(*) FROM (SELECT DISTINCT exp(-age) FROM quotes) t;
SELECT DISTINCT item, round(w, 3) FROM (SELECT DISTINCT item, exp(-age) w FROM quotes) t ORDER BY 1, 2;
SELECT id, count(*) OVER (PARTITION BY exp(-age)) FROM quotes;

-- A weight equals its own copy in a table or an outer query.
CREATE TABLE events (id int, age int, price numeric(12, 2));
INSERT INTO events VALUES (1, 30, 10), (2, 576, 10), (3, 625, 10), (4, 676, 10), (5, 729, 10), (6, 784, 10), (7, 841, 10), (8, 3000, 10);
CREATE VIEW weights AS SELECT id, price, exp(-age / 30.0) weight FROM events;
SELECT id FROM weights a WHERE NOT EXISTS (SELECT FROM weights b WHERE b.id = a.id AND b.weight > a.weight);
SELECT id FROM weights a WHERE NOT EXISTS (SELECT FROM weights b WHERE b.id = a.id AND b.weight * b.price <> a.weight * a.price);
SELECT id, (SELECT count(*) FROM weights b WHERE b.weight > a.weight) FROM weights a;
SELECT id FROM weights a WHERE weight = (SELECT max(weight) FROM weights b WHERE b.id = a.id);
CREATE TABLE kept AS SELECT id, age, price, exp(-age / 30.0) weight, exp(-age / 30.0) * price score FROM events;
DELETE FROM kept WHERE weight <> exp(-age / 30.0);
DELETE FROM kept WHERE coalesce(weight, exp(-age / 30.0)) <> exp(-age / 30.0);
DELETE FROM kept WHERE weight * price <> exp(-age / 30.0) * price OR score <> exp(-age / 30.0) * price;
DELETE FROM kept USING weights WHERE kept.id = weights.id AND kept.weight <> weights.weight;
SELECT id FROM kept;

-- An old row does not keep a weight from being joined or grouped.
SELECT id FROM weights JOIN (VALUES (0.01)) t(cut) ON weight > cut;
SELECT id, low::float8 FROM weights JOIN (VALUES (0, 0.1), (0.1, 1.1)) b(low, high) ON weight >= low AND weight < high;
SELECT id FROM weights WHERE weight IN (SELECT max(weight) FROM weights);
SELECT id, round(weight * sum(price), 12) FROM weights GROUP BY id, weight;
SELECT count(*) FROM (SELECT DISTINCT id, weight FROM weights) t;

-- bug 7320
SELECT count(*) FROM quotes a JOIN quotes b ON exp(-a.age) = exp(-b.age);
-- bug 7320
SELECT id FROM quotes WHERE exp(-age) > price - price;

CREATE TABLE specks (x numeric, price int);
INSERT INTO specks VALUES (0.00000000012, 1), (0.00000000019, 2);
-- bug 7320
SELECT round(sum(x * x * price) / sum(x * x), 3) FROM specks;
-- bug 7320
SELECT count(*) FROM (SELECT exp(-age) FROM quotes UNION SELECT 1) t;
-- bug 7320
SELECT id FROM quotes ORDER BY exp(-age * 16), id;
