-- Functions of LANGUAGE sql.
CREATE TABLE lines (id int, cents int, price numeric(8, 2), code char(4), note text, day date);
INSERT INTO lines VALUES (1, 250, 1.50, 'ab', 'One', '2026-01-31'), (2, NULL, 10.00, 'abcd', NULL, '2026-04-01'),
  (3, 7, NULL, NULL, ' three ', NULL);
CREATE FUNCTION dollars(cents int) RETURNS numeric IMMUTABLE AS $$ SELECT round(cents / 100.0, 2) $$ LANGUAGE SQL;
SELECT id, dollars(cents) FROM lines;
SELECT sum(dollars(cents)), dollars(max(cents)), dollars(NULL), dollars('5') FROM lines;
SELECT dollars(cents), count(*) FROM lines GROUP BY dollars(cents);
SELECT id FROM lines WHERE dollars(cents) > 1;
SELECT dollars((SELECT max(cents) FROM lines inside WHERE inside.id >= lines.id)) FROM lines;
-- Parameters go by name or by number, and no name of the caller reaches the body.
CREATE FUNCTION half(integer) RETURNS int LANGUAGE sql RETURN $1 / 2;
CREATE FUNCTION minus(id int, cents int) RETURNS bigint LANGUAGE sql AS 'select minus.id - cents; ';
SELECT half(7), half(-7), minus(cents, id), half(half(cents)) FROM lines;
-- fails 42703
CREATE FUNCTION stray(x int) RETURNS int LANGUAGE sql AS 'SELECT x + id';
-- fails 42P02
CREATE FUNCTION stray(x int) RETURNS int LANGUAGE sql AS 'SELECT $2';
-- Arguments and results are converted, but no length or precision applies.
CREATE FUNCTION twice(x numeric(4, 1)) RETURNS numeric(3, 0) LANGUAGE sql AS 'SELECT x * 2';
SELECT twice(price), twice(id), twice(1.255), twice(12345678), twice('0.50'), twice(NULL) FROM lines;
CREATE FUNCTION third(x double precision) RETURNS double precision LANGUAGE sql AS 'SELECT x / 3';
SELECT third(1), third(price), third(1.5) FROM lines;
CREATE FUNCTION rounded(x numeric) RETURNS int LANGUAGE sql AS 'SELECT x';
SELECT rounded(2.5), rounded(price) FROM lines;
CREATE FUNCTION marked(t varchar(2)) RETURNS text LANGUAGE sql AS $body$ SELECT '<' || upper(trim(t)) || '>' $body$;
SELECT marked(note), marked('longer'), marked(NULL) FROM lines;
CREATE FUNCTION wrapped(t text) RETURNS text LANGUAGE sql AS $$ SELECT concat('<', t, '>') $$;
SELECT wrapped(code), length(wrapped(code)) FROM lines;
-- fails 22P02
SELECT half('x');
-- fails 42883
SELECT half(1, 2);
-- fails 42883
SELECT half(note) FROM lines;
-- fails 42883
SELECT twice(note) FROM lines;
-- A constant argument may be one that must be constant.
CREATE FUNCTION scaled(x numeric, places int) RETURNS numeric LANGUAGE sql AS 'SELECT round(x / 3, places)';
SELECT scaled(price, 1), scaled(price, 3) FROM lines;
CREATE FUNCTION start_of(unit text, d date) RETURNS date LANGUAGE sql STABLE AS 'SELECT date_trunc(unit, d)::date';
SELECT start_of('quarter', day), start_of('month', day) FROM lines;
CREATE FUNCTION fiscal_year(day date) RETURNS int LANGUAGE sql PARALLEL SAFE COST 1 AS
  $$ SELECT extract(year FROM day + interval '9 months') $$;
SELECT fiscal_year(day) FROM lines;
CREATE FUNCTION is_among(x int, others int[]) RETURNS boolean LANGUAGE sql RETURN x = ANY (others);
CREATE FUNCTION is_odd(x int) RETURNS boolean LANGUAGE sql RETURN x = ANY (ARRAY[1, 3]) AND x <> ALL (ARRAY[2, 4]);
SELECT is_among(id, ARRAY[cents, 3]), is_among(cents, '{7}'), is_among(id, NULL), is_odd(id), is_odd(cents) FROM lines;
-- STRICT.
CREATE FUNCTION or_zero(x int) RETURNS int LANGUAGE sql AS 'SELECT coalesce(x, 0)';
CREATE FUNCTION strictly(x int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce(x, 0)';
SELECT or_zero(cents), strictly(cents), strictly(NULL) FROM lines;
-- An argument is computed once, and only for the rows that reach the call.
CREATE FUNCTION is_itself(x float8) RETURNS boolean LANGUAGE sql AS 'SELECT x = x';
SELECT bool_and(is_itself(random())) FROM generate_series(1, 100);
CREATE FUNCTION ratio(a numeric, b numeric) RETURNS numeric LANGUAGE sql AS
  'SELECT CASE WHEN b <> 0 THEN round(a / b, 4) END';
SELECT ratio(price, id - 1) FROM lines;
CREATE FUNCTION no_parameter() RETURNS text LANGUAGE sql AS $$ SELECT 'none' $$;
SELECT no_parameter(), sql_functions.no_parameter();
-- Views and other functions follow a replacement, and keep it from being dropped.
CREATE FUNCTION quarter_of(x int) RETURNS int LANGUAGE sql RETURN half(half(x));
CREATE VIEW halves AS SELECT half(cents) AS h, quarter_of(cents) AS q FROM lines;
SELECT * FROM halves;
-- fails 42723
CREATE FUNCTION half(integer) RETURNS int LANGUAGE sql RETURN 0;
-- fails 42P13
CREATE OR REPLACE FUNCTION half(integer) RETURNS text LANGUAGE sql RETURN 'a';
CREATE OR REPLACE FUNCTION half(integer) RETURNS int LANGUAGE sql RETURN ($1 + 1) / 2;
SELECT * FROM halves;
-- fails 2BP01
DROP FUNCTION half(integer);
-- fails 42883
DROP FUNCTION half(text);
DROP FUNCTION IF EXISTS half(text);
SELECT proname, provolatile, proisstrict, pronargs, prorettype::regtype::text FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
  WHERE nspname = 'sql_functions';
DROP FUNCTION half CASCADE;
-- fails 42P01
SELECT * FROM halves;
-- fails 42883
SELECT quarter_of(1);
-- A table may have a function's name.
CREATE TABLE twice AS SELECT twice(4) AS n;
INSERT INTO twice VALUES (twice(5));
UPDATE twice SET n = twice(n) WHERE twice(n) > 16;
SELECT * FROM twice;
GRANT EXECUTE ON FUNCTION twice(numeric) TO PUBLIC;
-- refused 0A000
REVOKE EXECUTE ON FUNCTION twice(numeric) FROM PUBLIC;
-- refused 0A000
CREATE FUNCTION twice(t text) RETURNS text LANGUAGE sql AS 'SELECT t || t';
-- refused 42723
CREATE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a + b';
-- refused 0A000
CREATE FUNCTION price_of(x int) RETURNS numeric LANGUAGE sql AS 'SELECT price FROM lines WHERE id = x';
-- refused 0A000
CREATE FUNCTION most() RETURNS int LANGUAGE sql AS 'SELECT (SELECT max(id) FROM lines)';
-- refused 0A000
CREATE FUNCTION looped() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
-- refused 0A000
CREATE FUNCTION definer() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 1';
-- refused 0A000
CREATE FUNCTION several() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
