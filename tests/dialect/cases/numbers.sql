CREATE TABLE s (id int, qty int, small smallint, big bigint, amount numeric(12,2), f float8, r real, raw text);
INSERT INTO s VALUES (1, 7, 300, 9000000000000000001, 2.01, 2.5, 0.1, '12.3456'), (2, 2, 7, 3, 8.03, 0.5, 1.5, '7'),
  (3, -5, -2, -8, 0.30, -2.5, 3.3, '-0.5'), (4, 0, 0, 0, 1.15, 100.49999999999999, 0, '1e3'),
  (5, NULL, NULL, NULL, NULL, NULL, NULL, NULL);

SELECT qty / 2, qty / 5 * 5, big / 3, qty % 3, mod(qty, -3), 100 / nullif(qty, 0), qty / '2', small * 1000 FROM s;
SELECT sum(qty) / count(*), count(qty) * 100 / 3, sum(small) / 7, round(sum(big % 10) / 3, 3) FROM s;
SELECT id, sum(qty) OVER (ORDER BY id) / 2, round(avg(amount) OVER (ORDER BY id), 3) FROM s;
SELECT CASE WHEN qty = 0 THEN 0 ELSE 9 / qty END, CASE WHEN qty <> 0 THEN round(amount / qty, 2) END FROM s;
SELECT id FROM (SELECT * FROM s WHERE qty <> 0) t WHERE amount / qty > 1 AND 9 % qty = 1;
SELECT qty / (id - 5), amount / (id - 5), f / (id - 5), amount % (id - 5) FROM s WHERE id = 5;

SELECT round(amount / 2, 2), floor(amount / 0.1) * 0.1, floor(amount / 0.3), ceil(amount / 0.03), (amount / 0.6)::int FROM s;
SELECT trunc(c / 100.0 * 100), c / 3.0 * 3 = c, c / 3.0 = c * 2 / 6.0 FROM (VALUES (29), (57), (1999)) t(c);
SELECT 1 / 3.0, 10 / 4.0, 1e9 / 7, 1::numeric / 3000000000000, 1e3, 1.5e-3;
SELECT (amount / nullif(qty, 0))::numeric(30,20), (big % 100000 / amount)::numeric(30,20) FROM s;
SELECT sum(amount / 7)::numeric(30,20), avg(amount)::numeric(30,20), avg(big)::numeric(30,4), avg(qty) = 1 FROM s;
SELECT round(stddev(amount), 9), round(var_pop(qty)), round(avg(DISTINCT small), 2), avg(f) FROM s WHERE id <> 4;
SELECT round(stddev(qty * 1234567), 8), round(stddev_pop(amount * 987654321), 6), stddev(0) = 0 FROM s;
SELECT percentile_disc(0.55) WITHIN GROUP (ORDER BY i) FROM generate_series(1, 100) i;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_cont(0.25) WITHIN GROUP (ORDER BY amount DESC)
FROM (VALUES (10.25), (10.50)) t(amount);

SELECT a * r, a + r, round(a * r * r, 3) FROM (SELECT 1e12::numeric(18,4), 157.25::numeric(18,8)) t(a, r);
SELECT (amount / 7)::text, qty / 10.0 || '%', concat(coalesce(amount, 0)), CASE WHEN qty > 0 THEN 1.5 ELSE amount END::text FROM s;
SELECT format('%s', amount / nullif(qty, 0)), concat_ws(' ', amount / 3, 1), coalesce(round(length(raw), 2), 0)::text FROM s;
SELECT sum(length(raw)) / count(*), sum(DATE '2024-03-01' + qty - DATE '2024-01-01') / 7 FROM s;
SELECT round((amount / 3) * (amount / 7), 12) FROM s;
WITH RECURSIVE g (n, balance, earlier, product, fixed) AS (
  SELECT 1, 100::numeric, 0.0, 1::numeric, amount FROM s WHERE id = 3
  UNION ALL SELECT n + 1, balance * 1.05, balance, product * 1000, fixed FROM g WHERE n < 9)
SELECT round(balance, 16), round(earlier, 16), product, fixed FROM g;
-- refused 0A000
SELECT mode() WITHIN GROUP (ORDER BY qty + (SELECT 1)) FROM s;
SELECT r * 3, r + 0.1, r / 2, r = 0.1, r IN (0.1, 1.5), r = '0.1' FROM s;

SELECT round(f), f::int, f::numeric, r::numeric, f::numeric(10,0), round(f::numeric), raw::numeric, qty::decimal(65,0) FROM s;
SELECT round(qty) / 2, floor(qty) / 2, sign(qty) / 2, sign(amount), round(qty, 2), round(amount, 4), trunc(amount, 1) FROM s;
SELECT round(sqrt(amount), 8), round(power(amount, 2), 3), round(sqrt(6.25)), div(qty, 2), div(amount, 0.3) FROM s;
SELECT ('x' || md5(raw))::bit(64)::bigint, ('x' || substr(md5(raw), 1, 7))::bit(28)::int, qty::bit(4)::text, trim_scale(amount) FROM s;
SELECT width_bucket(amount, 0, 3, 10), width_bucket(f, 3, -3, 4), width_bucket(qty, ARRAY[0, 2, 5]) FROM s;

SELECT extract(second FROM t), extract(milliseconds FROM t), extract(epoch FROM t), extract(epoch FROM t::date),
  ceil(extract(month FROM t) / 2), date_part('month', t) / 2, date_part('second', t), extract(epoch FROM t::time),
  extract(epoch FROM t - TIMESTAMP '2024-01-01'), extract(epoch FROM INTERVAL '1 year 1 month 0.5 s')
FROM (VALUES (TIMESTAMP '2024-03-01 09:15:20.75')) v(t);

SELECT t, to_char(n, t), to_char(n::float8, t), to_char((n % 1e4)::real, t), to_char(n::int, t)
FROM (VALUES (1234.5), (0), (0.125), (-0.004), (-7.05), (999.996), (123456789)) v(n),
  (VALUES ('FM9,999.00'), ('9999.99'), ('FM999.99'), ('000'), ('S9990D9'), ('999S'), ('$9G999'), ('999.9MI'), ('9999PR'),
    ('FM990.0%'), ('"net "999'), ('SG999'), ('99.09'), ('9099')) w(t);
SELECT to_number('1,234.50', '9,999.99'), to_number('-12', '999'), to_number('$3.5', '$9.9');

CREATE TABLE bare (a numeric, b numeric[], c numeric DEFAULT 0.125);
INSERT INTO bare (a, b) VALUES (1.2345, ARRAY[1.5, 2]), (100, NULL), (0, NULL);
ALTER TABLE bare ADD COLUMN d numeric;
UPDATE bare SET d = a * 0.001 WHERE a = 1.2345;
SELECT *, trim_scale(a)::text FROM bare;
CREATE TABLE model AS WITH rates AS (SELECT 0.0 AS rate UNION ALL SELECT 0.5)
  SELECT rate, id::numeric AS total, NULL::numeric AS later, CASE WHEN id = 1 THEN 0.1 ELSE 0 END AS share, amount,
    f::numeric(9,1) AS fixed
  FROM s, rates;
UPDATE model SET rate = 0.075, total = 12.49, later = 0.00001, share = 0.125, amount = 0.075, fixed = 0.075;
SELECT DISTINCT * FROM model;
CREATE TABLE totals AS SELECT sum(qty) AS units, sum(big) AS big, avg(amount) AS mean, sum(amount) / sum(qty) AS price,
  stddev(qty) AS spread, avg(f) AS f, sum(r) AS r, 1.5 + NULL::int AS no_sum, 'a' || NULL::text AS no_text FROM s;
SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = 'numbers' AND table_name = 'totals';
SELECT floor(ln(1000.0) / ln(10.0)), floor(log(10, 1000)), log(1000.0), sqrt(2.0), sqrt(0.0), sqrt(1e10), ln(1.0), ln(0.9),
  ln(1.1), exp(1.0), exp(0.0), exp(-10.0), exp(80.0);
SELECT 2.0 ^ 10, power(2.0, 100), power(0.0, 0), power(0.0, 0.5), power(10.0, -3), power(4.0, 0.5), power(100.0, 0.5),
  power(1000.0, 2), power(0.1, 3), sqrt(NULL::numeric);
-- refused 0A000
SELECT date_part(CASE WHEN random() < 2 THEN 'month' END, date '2026-03-09') / 2;
