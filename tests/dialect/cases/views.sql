CREATE TABLE t AS SELECT 1 AS a;
CREATE VIEW near AS SELECT t.a, views.t.a AS b FROM t;
CREATE VIEW far AS SELECT near.a FROM views.near;
SELECT * FROM far;
ALTER TABLE t RENAME TO first;
CREATE TABLE t AS SELECT 2 AS a;
SELECT * FROM far;
ALTER VIEW near RENAME TO middle;
CREATE VIEW near AS SELECT 3 AS a;
SELECT * FROM far;

CREATE VIEW pair AS SELECT first.a, t.a AS b FROM first, t;
SELECT * FROM pair;
ALTER TABLE t RENAME TO spare; ALTER TABLE first RENAME TO t; ALTER TABLE spare RENAME TO first;
SELECT * FROM pair;

BEGIN;
CREATE SCHEMA views_left;
CREATE TABLE views_left.moved AS SELECT 4 AS a;
CREATE VIEW of_moved AS SELECT views_left.moved.a FROM views_left.moved;
ALTER TABLE views_left.moved SET SCHEMA views;
DROP SCHEMA views_left;
SELECT * FROM of_moved;
COMMIT;
SELECT * FROM of_moved;

SELECT DISTINCT reader.relname, source.relname, rulename, deptype FROM pg_depend
  JOIN pg_rewrite ON objid = pg_rewrite.oid AND classid = 'pg_rewrite'::regclass
  JOIN pg_class reader ON reader.oid = ev_class
  JOIN pg_class source ON source.oid = refobjid AND refclassid = 'pg_class'::regclass
  WHERE reader.relnamespace = 'views'::regnamespace;

-- This is how dbt builds a table again.
BEGIN;
CREATE TABLE t__dbt_tmp AS SELECT 5 AS a;
ALTER TABLE t RENAME TO t__dbt_backup;
ALTER TABLE t__dbt_tmp RENAME TO t;
COMMIT;
SELECT * FROM far;
CREATE VIEW fresh AS SELECT a FROM t;
DROP TABLE IF EXISTS t__dbt_backup CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'views';

CREATE VIEW above AS SELECT a FROM fresh;
CREATE OR REPLACE VIEW fresh AS SELECT a + 1 AS a FROM t;
SELECT * FROM above;
CREATE SCHEMA views_gone;
ALTER TABLE t SET SCHEMA views_gone;
DROP SCHEMA views_gone CASCADE;
SELECT viewname FROM pg_views WHERE schemaname = 'views';

CREATE TABLE c AS SELECT 1 AS k, 2 AS a, 3 AS b, 4 AS unused;
CREATE TABLE d AS SELECT 1 AS k, 5 AS e;
CREATE VIEW plain AS SELECT a, c.b FROM c WHERE a < b;
CREATE VIEW nested AS SELECT * FROM plain;
CREATE VIEW starred AS SELECT * FROM d;
CREATE VIEW joined AS SELECT k, a, e FROM c NATURAL JOIN d;
CREATE VIEW correlated AS SELECT (SELECT a + e FROM d) AS total FROM c;
ALTER TABLE c RENAME a TO spare; ALTER TABLE c RENAME b TO a; ALTER TABLE c RENAME spare TO b;
SELECT * FROM plain, nested, starred, joined, correlated;
BEGIN;
ALTER TABLE d RENAME e TO a;
ALTER TABLE d RENAME k TO "Key";
ALTER TABLE d ADD k int DEFAULT 6, ADD e int DEFAULT 7;
CREATE VIEW staged AS SELECT k, e FROM d;
ALTER TABLE d RENAME e TO b;
ALTER TABLE c DROP unused;
SELECT * FROM plain, nested, starred, joined, correlated, staged;
COMMIT;
ALTER TABLE c RENAME TO renamed;
ALTER TABLE renamed RENAME b TO unused;
SELECT * FROM plain, nested, starred, joined, correlated, staged;

-- A whole row has its table's present columns, or is refused.
CREATE TABLE w AS SELECT 1 AS a, 2 AS b;
CREATE VIEW as_json AS SELECT b, to_json(x) FROM w x;
CREATE VIEW as_text AS SELECT w::text FROM w;
CREATE VIEW padded AS SELECT to_json(w.*) FROM (VALUES (1), (3)) k(n) LEFT JOIN w ON a = n;
CREATE VIEW counted AS SELECT count(w) FROM w;
CREATE VIEW of_subquery AS SELECT to_json(x) FROM (SELECT * FROM w) x;
CREATE VIEW narrow AS SELECT a FROM w;
CREATE VIEW of_view AS SELECT json_agg(narrow) FROM narrow;
ALTER TABLE w RENAME a TO z;
-- refused 42703
SELECT * FROM as_json;
SELECT * FROM counted, of_subquery, of_view;
ALTER TABLE w RENAME z TO a;
ALTER TABLE w RENAME TO wider;
SELECT * FROM as_json, as_text, padded;
ALTER TABLE wider ADD c int;
-- refused 42703
SELECT * FROM as_json;
-- refused 42703
SELECT * FROM as_text;
-- refused 42703
SELECT * FROM padded;
SELECT b FROM as_json;
SELECT * FROM counted, of_subquery, of_view;
CREATE OR REPLACE VIEW as_json AS SELECT b, to_json(x) FROM wider x;
SELECT * FROM as_json;
CREATE OR REPLACE VIEW narrow AS SELECT a, b FROM wider;
-- refused 42703
SELECT * FROM of_view;
-- CASCADE takes along just the views that need a dropped column.
CREATE TABLE cut AS SELECT 1 AS a, 2 AS b;
CREATE VIEW cut_selects AS SELECT a, b FROM cut;
CREATE VIEW cut_filters AS SELECT a FROM cut WHERE b > 0;
CREATE VIEW cut_star AS SELECT * FROM cut;
CREATE VIEW "cut Above" AS SELECT s.a FROM cut_selects s, cut;
CREATE VIEW cut_spared AS SELECT a FROM cut;
ALTER TABLE cut RENAME b TO c;
ALTER TABLE cut DROP COLUMN c CASCADE;
SELECT viewname FROM pg_views WHERE viewname LIKE 'cut%';
SELECT * FROM cut_spared;
CREATE TABLE widened AS SELECT 1::int2 AS a, 2 AS b;
ALTER TABLE widened ALTER a TYPE int USING a, ALTER b TYPE int8 USING b::bigint;
SELECT a * 100000, b * 2000000000 FROM widened;
