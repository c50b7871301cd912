CREATE TABLE wallets (id int, amount numeric(26, 8), cap numeric(26, 8), price numeric(9, 2), big bigint, f float8, bare numeric);
INSERT INTO wallets VALUES (1, 0.1, NULL, 0.1, 9007199254740993, 1e300, 1.50), (2, 0.2, 5, 0.2, 9007199254740992, 3.14159265358979323846, 2),
  (3, 123456789.12345678, NULL, 150, 1, 'NaN'::numeric, NULL), (4, 123456789.12345679, 123456789.12345678, NULL, NULL, 2.5, 0.25), (5, NULL, 1, 1, 1, 1, 1);

-- By itself, such a constant is shown, and it mixes with floats.
SELECT 'NaN'::numeric, -'Infinity'::numeric, numeric 'inf', 'Infinity'::numeric::text, 'inf'::numeric::numeric > 1e100;
SELECT id, least(f, 1e100), coalesce(f, 'NaN'::numeric), f * 1e-300 + amount, amount * 1e100::float8 > 0 FROM wallets;
SELECT id, (CASE WHEN id = 1 THEN 1e200 ELSE id END)::float8, coalesce(cap, 'Infinity'::numeric)::float8 FROM wallets;

-- Exact numbers beside it stay exact.
SELECT sum(least(amount, coalesce(cap, 'Infinity'::numeric))) FROM wallets WHERE id < 3;
SELECT id, least(amount, coalesce(cap, 'Infinity'::numeric)), greatest(amount, cap, '-Infinity'::numeric) FROM wallets;
SELECT id, least(amount, 1e100), greatest(amount, 1e-100), least(big, 'NaN'::numeric, 9007199254740994)::text FROM wallets WHERE id < 5;
SELECT id, nullif(amount, 'NaN'::numeric), nullif(big, 1e100), least(bare, 'inf'::numeric)::text FROM wallets WHERE id < 3;
SELECT id, CASE WHEN id > 9 THEN 'NaN'::numeric ELSE amount END FROM wallets;
SELECT count(DISTINCT coalesce(amount, cap, 'NaN'::numeric)) FROM wallets;
SELECT id, amount <= coalesce(cap, 'Infinity'::numeric), amount > coalesce(cap, 1e-100), amount < 'Infinity'::numeric FROM wallets;
SELECT id, coalesce(amount, 'NaN'::numeric) > coalesce(cap, 'Infinity'::numeric), amount IS DISTINCT FROM coalesce(cap, 1e99) FROM wallets;
SELECT id FROM wallets WHERE amount >= coalesce(123456789.12345679::numeric, '-Infinity'::numeric);
SELECT id FROM wallets WHERE amount >= coalesce(NULL::numeric, -'Infinity'::numeric);
SELECT id FROM wallets WHERE amount BETWEEN 123456789.12345679 AND 'Infinity'::numeric;
SELECT id, amount IN (123456789.12345679, 'NaN'::numeric), big NOT IN (9007199254740993, 1e100) FROM wallets;
SELECT a.id, b.id FROM wallets a JOIN wallets b ON a.amount > coalesce(b.cap, '-Infinity'::numeric);
SELECT a.id, b.id FROM wallets a LEFT JOIN wallets b ON a.big = b.big AND a.amount <= coalesce(b.cap, 'Infinity'::numeric);
SELECT id, low FROM wallets JOIN (VALUES (0, 100), (100, 'Infinity'::numeric)) tiers(low, high) ON price >= low AND price < high;
SELECT id FROM wallets ORDER BY coalesce(amount, '-Infinity'::numeric) DESC, coalesce(cap, 1e100) LIMIT 4;
SELECT id, coalesce(amount, 'NaN'::numeric) FROM wallets WHERE id < 5 ORDER BY 2 DESC;
CREATE VIEW capped AS SELECT id, least(amount, coalesce(cap, 'Infinity'::numeric)) AS amount FROM wallets;
SELECT * FROM capped;
UPDATE wallets SET amount = least(amount, coalesce(cap, 'Infinity'::numeric));
SELECT id, amount FROM wallets;

-- refused 22003
SELECT coalesce(cap, 'Infinity'::numeric) FROM wallets;
-- refused 22003
SELECT greatest(amount, 1e100) FROM wallets;
-- refused 0A000
SELECT amount FROM wallets UNION SELECT 'NaN'::numeric;
-- refused 0A000
SELECT sum(p) FROM (SELECT price FROM wallets UNION ALL SELECT 'NaN'::numeric) t(p) WHERE p < 1;
-- refused 0A000
WITH limits AS (SELECT 'Infinity'::numeric AS most) SELECT least(amount, most) FROM wallets, limits;
-- refused 0A000
SELECT least(amount, (SELECT 1e100)), least(amount, power(10.0, 50)) FROM wallets;
-- refused 0A000
SELECT (ARRAY[amount, 'NaN'::numeric])[1] FROM wallets;
-- refused 0A000
SELECT amount + 1e-100 FROM wallets;
-- refused 0A000
SELECT amount * 1e50 / 1e50 FROM wallets;
-- refused 22003
SELECT least(amount, 1000000000000000000000000000000000000000000000) FROM wallets;
-- refused 22003
SELECT least(amount, '1e50'::numeric) FROM wallets;
-- refused 22P02
SELECT least(amount, 'Infinity') FROM wallets;
SELECT '3e38'::float4::numeric = 3e38;

-- The top band may be open.
CREATE TABLE orders (cents bigint, amount numeric);
INSERT INTO orders VALUES (5, 5), (500, 500), (100, 99.99999999999999999), (NULL, NULL);
CREATE TABLE tiers (low numeric(12, 2), high numeric(12, 2));
INSERT INTO tiers VALUES (0, 100), (100, NULL);
CREATE VIEW bands AS SELECT low, coalesce(high, 'Infinity'::numeric) high FROM tiers;
SELECT cents, low FROM orders JOIN (VALUES (0, 100), (100, 'Infinity'::numeric)) b(low, high) ON cents >= low AND cents < high;
WITH b AS (SELECT low, coalesce(high, 'Infinity'::numeric) high FROM tiers) SELECT cents, low FROM orders JOIN b ON amount >= low AND amount < high;
SELECT cents, low FROM orders LEFT JOIN bands ON amount >= low AND amount < high;
SELECT cents, low FROM orders, bands WHERE cents BETWEEN low AND high;
SELECT cents, (SELECT min(low) FROM bands WHERE amount < high) FROM orders;
SELECT low, 1000 < high, high > low FROM (SELECT * FROM bands ORDER BY low LIMIT 5) t;
SELECT low FROM (SELECT * FROM bands UNION ALL SELECT * FROM tiers) t WHERE high > 100 ORDER BY low;
-- bug 7437
SELECT low, high > 1000 FROM bands;
-- bug 7437
SELECT min(high) FROM bands;
-- bug 7437
SELECT cents, low FROM orders JOIN (VALUES (0, 100), (100, 'Infinity'::numeric)) b(low, high) ON amount >= low AND amount < high;
