CREATE TABLE p (id INT, kind TEXT, value TEXT);
INSERT INTO p VALUES (1, 'size', '40'), (2, 'colour', 'red'), (3, 'size', '2');

-- case: TRY and COALESCE guard a part that they share
SELECT TRY(value::INT), TRY(value::INT * 2) FROM p;
--> 40 | 80
--> NULL | NULL
--> 2 | 4
SELECT sum(coalesce(id, value::INT)), sum(coalesce(id + 1, value::INT)) FROM p;
--> 6 | 9
SELECT TRY(value::INT), value::INT FROM p;
--> ERROR 22P02

-- case: FILTER guards an aggregate's inputs
SELECT sum(value::INT) FILTER (kind = 'size'), count(DISTINCT value::INT) FILTER (kind = 'size'), count(*) FROM p;
--> 42 | 2 | 3
SELECT kind, list(id ORDER BY value::INT) FILTER (kind = 'size'), median(value::INT) FILTER (kind = 'size') FROM p GROUP BY kind;
--> size | {3,1} | 21
--> colour | NULL | NULL
SELECT sum(value::INT) FILTER (kind IN (SELECT kind FROM p WHERE id = 1)) FROM p;
--> 42
SELECT id, sum(value::INT) FILTER (kind = 'size') OVER (ORDER BY id) FROM p;
--> 1 | 40
--> 2 | 40
--> 3 | 42
SELECT sum(value::INT) FILTER (id > 1) FROM p;
--> ERROR 22P02

-- case: FILTER guards a cast to a narrower decimal
CREATE TABLE t AS SELECT range::INT AS n, range::DECIMAL(9, 2) AS amount FROM range(1000);
SELECT sum(n::DECIMAL(4, 2)) FILTER (n < 10), sum(amount::DECIMAL(4, 2)) FILTER (amount < 10) FROM t;
--> 45.00 | 45.00
SELECT n % 2, max(amount::DECIMAL(2, 1)::DOUBLE) FILTER (n < 10) FROM t GROUP BY 1;
--> 0 | 8
--> 1 | 9
SELECT DISTINCT sum(n::DECIMAL(4, 2)) FILTER (n < 10) OVER () FROM t;
--> 45.00
SELECT sum(n::DECIMAL(4, 2)) FILTER (n < 101) FROM t;
--> ERROR 22003

-- case: bitstring_agg takes a FILTER beside a computed argument
SELECT bitstring_agg(id + 1) FILTER (kind = 'size')::TEXT FROM p;
--> 101
SELECT bitstring_agg(value::INT // 10, 0, 4) FILTER (kind = 'size')::TEXT FROM p;
--> 10001

-- case: TRY_CAST gives NULL for what does not fit
CREATE TABLE t (id INT, ends TIMESTAMP, day DATE, bits BIT);
INSERT INTO t VALUES (1, '2026-01-01', '2026-01-01', '101'), (2, '9999-12-31', '5000000-01-01', repeat('1', 40)::VARBIT), (3, 'infinity', NULL, NULL);
SELECT id, TRY_CAST(ends AS TIMESTAMP_NS) IS NULL, TRY_CAST(ends::TIMESTAMP_S AS TIMESTAMP_NS) IS NULL, TRY_CAST(ends AS TIME) IS NULL,
  TRY_CAST(day AS TIMESTAMPTZ) IS NULL, TRY_CAST(bits AS INT) FROM t;
--> 1 | f | f | f | f | 5
--> 2 | t | t | f | t | NULL
--> 3 | f | f | t | t | NULL
SELECT TRY_CAST(TIMESTAMP '9999-12-31' AS TIMESTAMP_NS);
--> NULL
SELECT ends::TIMESTAMP_NS FROM t;
--> ERROR 22008

-- case: a row that is set aside builds no huge value
CREATE TABLE o AS SELECT range AS id, if(range % 100 = 7, 999999999, range % 20) AS n FROM range(5000);
SELECT sum(CASE WHEN n < 100 THEN list_sum(range(n)) END), sum(CASE WHEN n < 100 THEN length(repeat('*', n)) END) FROM o;
--> 283950 | 47150
SELECT sum(coalesce(if(n > 100, 0, NULL), length(lpad('', n::INT, '*')))) FROM o;
--> 47150
SELECT count(*) FROM o WHERE n > 100 OR length(repeat('*', n)) = 3;
--> 300
SELECT count(*) FROM o WHERE id % 100 <> 7 AND length(repeat('*', n)) = 3;
--> 250

-- case: a subquery raises nothing for a row that does not take its branch
CREATE TABLE owners AS FROM (VALUES (1, 'a'), (2, 'b'), (2, 'c')) v(id, name);
CREATE TABLE pets AS FROM (VALUES (1, true, '1'), (2, false, 'none'), (3, NULL, '2')) v(id, is_owned, code);
SELECT id, CASE WHEN (SELECT count(*) FROM owners o WHERE o.id = p.id) = 1 THEN (SELECT name FROM owners o WHERE o.id = p.id) ELSE '?' END FROM pets p;
--> 1 | a
--> 2 | ?
--> 3 | ?
SELECT id, CASE WHEN is_owned THEN (SELECT max(name) FROM owners o WHERE o.id = code::INT) END,
  CASE WHEN id > 1 THEN NULL ELSE EXISTS (FROM owners o WHERE o.id = code::INT) END,
  coalesce(if(id = 2, 'many', NULL), (SELECT name FROM owners o WHERE o.id = p.id)) FROM pets p;
--> 1 | a | t | a
--> 2 | NULL | NULL | many
--> 3 | NULL | NULL | NULL
SELECT sum(CASE WHEN id * id = 5 THEN (SELECT id FROM owners) ELSE (SELECT id FROM owners WHERE name = 'b') END) FROM pets;
--> 6
SELECT sum(CASE WHEN code::INT = 1 THEN (SELECT o.id FROM owners o WHERE o.id = p.id) END) FILTER (WHERE id <> 2) FROM pets p;
--> 1
SELECT CASE WHEN id = 2 THEN (SELECT name FROM owners o WHERE o.id = p.id) END FROM pets p;
--> ERROR 21000
SELECT CASE WHEN id = 2 THEN (SELECT name FROM owners) END FROM pets;
--> ERROR 21000
SELECT sum(CASE WHEN 1 = 2 THEN (SELECT id FROM owners) WHEN NULL THEN (SELECT id FROM owners) ELSE coalesce(1, (SELECT id FROM owners)) END),
  sum(CASE WHEN 1 = 1 THEN 1 ELSE (SELECT id FROM owners) END), sum(coalesce(NULL, id, (SELECT id FROM owners))) FROM pets;
--> 3 | 3 | 6
SELECT coalesce(NULL, (SELECT name FROM owners)) FROM pets;
--> ERROR 21000

-- case: the operand of a long IN list stays behind its guards
CREATE TABLE items AS FROM (VALUES (1, '4'), (2, 'n/a'), (3, '5'), (4, NULL)) t(id, size);
SELECT id, CASE WHEN size = 'n/a' THEN NULL ELSE size::INT IN (2, 4, 8, 16, 32, 4) END, try(size::INT NOT IN (2, 4, 8, 16, 32)),
  coalesce(if(id = 2, false, NULL), size::INT IN (2, 4, 8, 16, NULL)), if(id <> 2, size::INT IN (SELECT id FROM items), NULL) FROM items;
--> 1 | t | f | t | t
--> 2 | NULL | NULL | f | NULL
--> 3 | f | t | NULL | f
--> 4 | NULL | NULL | NULL | NULL
SELECT id FROM items WHERE size = 'n/a' OR size::INT + id IN (1, 2, 3, 4, 5);
--> 1
--> 2
SELECT id FROM items WHERE size ~ '^[0-9]+$' AND size::INT + id IN (2, 5, 9, 16, 32);
--> 1
SELECT id, if(id = 2, NULL, size ->> '$' IN ('1', '2', '3', '4', '6')), id * 2 NOT IN (-9223372036854775807, 2, 4, 9223372036854775807, NULL),
  id - 3 NOT IN (-1, 0, 5, 6, 7), id::HUGEINT << 100 IN (1, 2, 3, 9223372036854775807, 1::HUGEINT << 100) FROM items;
--> 1 | t | f | t | t
--> 2 | NULL | f | f | f
--> 3 | f | NULL | f | f
--> 4 | NULL | NULL | t | f
SELECT size::INT IN (2, 4, 8, 16, 32) FROM items;
--> ERROR 22P02

-- case: a long IN list finds equal values that are written otherwise
SELECT f::DOUBLE IN (0, 1, 2, 3, 'NaN'::DOUBLE), i::INTERVAL IN ('1 day', '1 month', '2 days', '3 days', '4 days'),
  l::INT[] IN ([1, NULL], [2], [3], [4], []), f::DOUBLE::TEXT COLLATE NOCASE IN ('NAN', 'a', 'b', 'c', 'a rather long text')
FROM (VALUES ('-0.0', '24 hours', '[]'), ('nan', '30 days', '[2]'), ('7', '25 hours', '[2, 2]')) v(f, i, l);
--> t | t | t | f
--> t | t | t | t
--> f | f | f | f

-- case: a guarded total computes nothing from the rows that it was spared
CREATE TABLE t AS FROM (VALUES (1), (3)) v(n);
SELECT n, CASE WHEN n = 1 THEN (SELECT ln(count(*)) FROM t i WHERE i.n = o.n) END FROM t o;
--> 1 | 0
--> 3 | NULL

-- case: bins and repeats end
SELECT equi_width_bins(1::BIGINT, 3::BIGINT, 100000, false);
--> {1,2,3}
SELECT repeat([1, 2, 3, 4], 4611686018427387905);
--> ERROR 22003

-- case: no function makes text that is not UTF-8
-- only in duckdb
SELECT strip_accents(printf('%c', 200));
--> ERROR 22000
SELECT strip_accents(regexp_replace(s, '\C', '')) FROM (VALUES ('öl')) v(s);
--> ERROR 22000
SELECT length(strip_accents('é' || chr(0) || 'x'));
--> 3

-- case: TRY of a choice that fails for some rows
CREATE TABLE mixed AS SELECT i, CASE WHEN i % 2 = 0 THEN i END AS even FROM range(5000) r(i);
SELECT sum(TRY(coalesce(even, ('x' || i)::BIGINT))), count(TRY(CASE WHEN i % 2 = 0 THEN i ELSE ('x' || i)::BIGINT END)) FROM mixed;
--> 6247500 | 2500

-- case: functions that trust their arguments are not allowed
SELECT remap_struct({a: 1}, NULL::STRUCT(a INT), ['a'], NULL);
--> ERROR 42501
SELECT json_deserialize_sql(json_serialize_sql('SELECT 1'));
--> ERROR 42501

-- case: a subquery in a branch that no row takes raises nothing
CREATE TABLE codes AS FROM (VALUES (1, 'x'), (3, '2')) v(n, code);
SELECT count(CASE WHEN n * n = 4 THEN (SELECT max(code::INT) FROM codes) + 1 END) FROM codes;
--> 0
SELECT n, CASE WHEN n * n = 4 THEN n IN (SELECT code::INT FROM codes) WHEN n = 3 THEN EXISTS (FROM codes WHERE n = 1)
  ELSE coalesce((SELECT max(n) < 0 FROM codes), EXISTS (FROM codes WHERE code::INT > 5)) END FROM codes;
--> 1 | f
--> 3 | t
SELECT CASE WHEN n = 3 THEN (SELECT sum(CASE WHEN n * n = 4 THEN (SELECT min(code::INT) FROM codes) ELSE n END) FROM codes) END FROM codes;
--> NULL
--> 4
SELECT count(CASE WHEN n * n = 9 THEN (SELECT max(code::INT) FROM codes) + 1 END) FROM codes;
--> ERROR 22P02
SELECT code::INT, CASE WHEN n = 3 THEN (SELECT max(n) FROM codes) END FROM codes;
--> ERROR 22P02

-- case: a write does not run a subquery that no row needs
CREATE TABLE codes AS FROM (VALUES (1, 'x'), (3, '2')) v(n, code);
UPDATE codes SET n = CASE WHEN n * n = 4 THEN (SELECT max(code::INT) FROM codes) ELSE n + (SELECT max(n) FROM codes) END;
INSERT INTO codes SELECT coalesce(nullif(n * n, 25), (SELECT max(code::INT) FROM codes)), code FROM codes;
DELETE FROM codes WHERE CASE WHEN n * n = 25 THEN n IN (SELECT code::INT FROM codes) ELSE n = 6 END;
SELECT n FROM codes;
--> 4
--> 16
--> 36

-- case: a subquery's FROM computes nothing for a row that does not take its branch
CREATE TABLE codes AS FROM (VALUES (1, 'x'), (3, '2')) v(n, code);
SELECT n, CASE WHEN n = 3 THEN (SELECT count(*) FROM generate_series(1, code::INT)) END,
  CASE WHEN n = 3 THEN EXISTS (FROM unnest(string_to_array(code, ',')::INT[]) u(k) WHERE k > 1) END,
  CASE WHEN n = 3 THEN (SELECT max(k) FROM (SELECT code::INT + m AS k FROM (SELECT n AS m FROM codes) u LIMIT 5) q) END,
  CASE WHEN n = 3 THEN (SELECT (SELECT count(*) FROM generate_series(1, code::INT))) END
FROM codes;
--> 1 | NULL | NULL | NULL | NULL
--> 3 | 2 | t | 5 | 2

-- case: a subquery in a select list without rows does not fail
CREATE TABLE few AS SELECT i FROM range(1, 4) s(i);
SELECT (SELECT i FROM few) FROM few WHERE i * i % 7 = 3;
--> NO ROWS

-- case: a subquery outside a branch fails only if a row reads it
CREATE TABLE codes AS FROM (VALUES (1, 'x'), (3, '2')) v(n, code);
UPDATE codes SET n = (SELECT max(code::INT) FROM codes) WHERE n * n = 4;
SELECT (SELECT max(n) FROM codes), sum(n + (SELECT max(code::INT) FROM codes)) FROM codes WHERE n * n = 4;
--> 3 | NULL
SELECT (SELECT max(n) FROM codes), sum(n + (SELECT max(code::INT) FROM codes)) FROM codes WHERE n * n = 9;
--> ERROR 22P02
SELECT code::INT FROM codes WHERE n IN (SELECT min(n) FROM codes);
--> ERROR 22P02

-- case: an unread subquery does not fail beside eight that are read
-- open bug 3157
CREATE TABLE few AS SELECT i FROM range(1, 4) s(i);
SELECT (SELECT 1) + (SELECT 2) + (SELECT 3) + (SELECT 4) + (SELECT 5) + (SELECT 6) + (SELECT 7) + (SELECT 8),
  sum(i + (SELECT i FROM few)) FROM few WHERE i * i % 7 = 3;
--> 36 | NULL
