-- CHECK constraints.
CREATE TABLE lines (id int, quantity int CHECK (quantity > 0), price numeric, state char(4) DEFAULT 'new',
  CONSTRAINT priced CHECK (price * quantity < 1000), CHECK (state IN ('new', 'paid')));
INSERT INTO lines VALUES (1, 1, 1.50, 'paid'), (2, NULL, 5000, NULL);
INSERT INTO lines (id, quantity) VALUES (3, 2);
-- fails 23514
INSERT INTO lines VALUES (4, 1, 1, 'new'), (5, 0, 1, 'new');
-- fails 23514
INSERT INTO lines VALUES (4, 2, 500, 'new');
-- fails 23514
INSERT INTO lines VALUES (4, 2, 1, 'lost');
-- fails 23514
INSERT INTO lines (id, quantity, price) SELECT i, 500 - i, 1 FROM generate_series(10, 500) i;
-- fails 23514
UPDATE lines SET quantity = quantity - 1;
-- fails 23514
UPDATE lines SET quantity = 1 WHERE id = 2;
UPDATE lines SET quantity = quantity + 1;
-- fails 23514
MERGE INTO lines USING (VALUES (1, 0), (7, 1)) v(id, q) ON lines.id = v.id
  WHEN MATCHED THEN UPDATE SET quantity = q WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (v.id, q);
-- fails 23514
MERGE INTO lines USING (VALUES (1, 5), (7, 0)) v(id, q) ON lines.id = v.id
  WHEN MATCHED THEN UPDATE SET quantity = q WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (v.id, q);
MERGE INTO lines USING (VALUES (1, 5), (7, 1)) v(id, q) ON lines.id = v.id
  WHEN MATCHED THEN UPDATE SET quantity = q WHEN NOT MATCHED THEN INSERT (id, quantity) VALUES (v.id, q);
DELETE FROM lines WHERE id = 3;
SELECT id, quantity, price::text, state FROM lines;
SELECT conname, contype::text, convalidated FROM pg_constraint WHERE conrelid = 'lines'::regclass;
SELECT relchecks, relhasindex FROM pg_class WHERE oid = 'lines'::regclass;
SELECT constraint_name FROM information_schema.check_constraints WHERE constraint_schema = 'checks';
-- The statement that breaks it hears of that, also in a transaction.
BEGIN;
INSERT INTO lines (id, quantity) VALUES (8, 8);
SAVEPOINT before;
-- fails 23514
INSERT INTO lines (id, quantity) VALUES (9, -9);
ROLLBACK TO before;
COMMIT;
SELECT id FROM lines;
-- A new constraint tests the rows that are there.
-- fails 23514
ALTER TABLE lines ADD CONSTRAINT small CHECK (id < 8);
ALTER TABLE lines ADD CONSTRAINT small CHECK (lines.id < 100);
-- fails 42710
ALTER TABLE lines ADD CONSTRAINT small CHECK (id < 200);
-- fails 23514
ALTER TABLE lines ADD rank int DEFAULT -1 CHECK (rank >= 0);
ALTER TABLE lines ADD rank int DEFAULT 0 CHECK (rank >= 0);
-- fails 42804
ALTER TABLE lines ADD CHECK (id);
-- fails 42703
ALTER TABLE lines ADD CHECK (nothing > 0);
-- fails 23514
ALTER TABLE lines ADD CHECK (false);
ALTER TABLE lines ADD CHECK (10 / (id - 50) < 5);
-- fails 22012
INSERT INTO lines (id) VALUES (50);
-- fails 22012
UPDATE lines SET id = 50 WHERE id = 8;
-- It follows renames, and goes with its column.
ALTER TABLE lines RENAME quantity TO amount;
ALTER TABLE lines RENAME rank TO quantity;
ALTER TABLE lines RENAME TO items;
ALTER TABLE items ALTER id TYPE bigint;
-- fails 23514
INSERT INTO items (id, amount, quantity) VALUES (10, 0, 1);
INSERT INTO items (id, amount, quantity) VALUES (10, 1, 0);
-- fails 23514
UPDATE items SET amount = 0;
-- fails 23514
UPDATE items SET id = 100;
ALTER TABLE items DROP CONSTRAINT small;
ALTER TABLE items DROP price;
INSERT INTO items (id, amount) VALUES (100, 5000);
SELECT conname FROM pg_constraint WHERE conrelid = 'items'::regclass;
-- Two tables may have one name for it.
CREATE TABLE others (n int CONSTRAINT lines_quantity_check CHECK (n <> 0), at timestamptz CHECK (at >= '2026-01-01'));
SET TIME ZONE 9;
-- fails 23514
INSERT INTO others VALUES (1, '2026-01-01 05:00');
INSERT INTO others VALUES (1, '2026-01-01 09:00');
-- fails 23514
UPDATE others SET at = '2026-01-01 05:00';
RESET TimeZone;
-- refused 0A000
ALTER TABLE others ADD CHECK (at < now() + interval '100 years');
-- refused 0A000
ALTER TABLE others ADD CHECK (n < 0) NOT VALID;
-- fails 0A000
ALTER TABLE others ADD CHECK (n IN (SELECT id FROM items));
