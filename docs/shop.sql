-- The small shop that the manual's examples use. To follow along on a new cluster:
--   varve sql --dir /tmp/shop < docs/shop.sql
CREATE TABLE stores AS
SELECT i AS store_id, 'Store ' || i AS name, (ARRAY['north', 'south', 'west'])[1 + i % 3] AS region
FROM generate_series(1, 20) i;

CREATE TABLE products AS
SELECT i AS product_id, (ARRAY['bakery', 'dairy', 'drinks', 'fruit'])[1 + i % 4] AS category, 1 + i % 10 AS supplier_id,
       (1 + i % 7)::numeric(8, 2) AS price
FROM generate_series(1, 200) i;

CREATE TABLE calendar AS
SELECT DATE '2026-01-05' + i AS sale_date, 1 + i / 7 AS week FROM generate_series(0, 363) i;

-- A sale is one line of a receipt. The four lines of a basket share their day and store.
CREATE TABLE sales (sale_id bigint, basket_id bigint, sale_date date, store_id int, product_id int,
                    amount numeric(8, 2), is_voided boolean);
INSERT INTO sales
SELECT i, i / 4, DATE '2026-01-05' + i / 1200, 1 + i / 4 % 20, 1 + i * 7 % 199, 1 + i % 9, i % 50 = 0
FROM generate_series(0, 100799) i;

CREATE TABLE returns AS SELECT sale_id, amount AS refund FROM sales WHERE sale_id % 1000 = 1;
