-- Joins by ranges. Products 10 to 19 and 80 to 89 are on clearance, and each product has 100 sales.
CREATE TABLE sales AS SELECT i AS id, i % 100 AS product_id FROM range(10000) t(i);
CREATE TABLE products AS SELECT i AS product_id, i * 10 AS price, DATE '2026-01-01' + i::INTEGER AS listed FROM range(100) t(i);
CREATE TABLE clearance AS FROM (VALUES (100, 199), (800, 899), (150, 159)) t(low, high);
CREATE VIEW cleared AS SELECT p.product_id FROM products p JOIN clearance c ON p.price BETWEEN c.low AND c.high;

-- case: a subquery keeps its join by ranges (bug 7001)
SELECT count(*) FROM sales WHERE product_id IN (SELECT product_id FROM cleared);
--> 2000
SELECT count(*) FROM sales WHERE product_id NOT IN (SELECT product_id FROM cleared);
--> 8000
SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM cleared c WHERE c.product_id = s.product_id);
--> 8000
SELECT count(*) FILTER (WHERE product_id IN (SELECT product_id FROM cleared)) FROM sales;
--> 2000
SELECT count(*), count(c.product_id) FROM sales s LEFT JOIN cleared c ON c.product_id = s.product_id;
--> 10100 | 2100
SELECT count(*) FROM sales WHERE product_id IN (SELECT product_id FROM products LEFT JOIN clearance ON price BETWEEN low AND high);
--> 10000
CREATE TABLE fairs AS FROM (VALUES (DATE '2026-01-03', DATE '2026-01-05'), (DATE '2026-03-01', DATE '2026-03-04')) t(first_day, next_day);
SELECT count(*) FROM sales WHERE product_id NOT IN (SELECT product_id FROM products JOIN fairs ON listed >= first_day AND listed < next_day);
--> 9500

-- case: a write changes only the rows that such a subquery names (bug 7001)
CREATE TABLE chosen AS SELECT * FROM sales WHERE product_id IN (SELECT product_id FROM cleared);
SELECT count(*) FROM chosen;
--> 2000
UPDATE sales SET id = -1 WHERE product_id IN (SELECT product_id FROM cleared);
MERGE INTO chosen USING (SELECT id FROM sales WHERE product_id NOT IN (SELECT product_id FROM cleared)) rest ON chosen.id = rest.id
  WHEN NOT MATCHED THEN INSERT VALUES (rest.id, NULL);
SELECT count(*), count(product_id), (SELECT count(*) FROM sales WHERE id = -1) FROM chosen;
--> 10000 | 2000 | 2000
DELETE FROM sales WHERE product_id IN (SELECT product_id FROM cleared);
SELECT count(*), min(id) FROM sales;
--> 8000 | 0
