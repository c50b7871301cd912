-- What an administrator would declare for this portal: python -m bench retail --setup bench/retail/setup.sql
ALTER TABLE sales SET (cluster_by = 'period(sale_date), store_id, sale_date');
CREATE SORTED COPY sales_by_supplier AS
  SELECT s.product_id, s.sale_date, s.store_id, s.basket_id, s.customer_id, s.loyalty_tier, s.channel, s.quantity,
    s.unit_price, s.discount_amount, s.net_amount, s.cost_amount, s.is_promo, s.promo_type, s.is_voided
  FROM sales s JOIN products p ON p.product_id = s.product_id ORDER BY p.supplier_id;
CREATE SUMMARY by_day AS SELECT sum(net_amount), sum(quantity), count(DISTINCT basket_id), count(*), max(revision)
  FROM sales GROUP BY sale_date, store_id, channel;
CREATE SUMMARY unvoided AS SELECT sum(net_amount), sum(quantity), count(DISTINCT basket_id)
  FROM sales GROUP BY sale_date, store_id, channel, is_voided;
CREATE SUMMARY unvoided_by_department AS SELECT sum(net_amount), sum(quantity), count(DISTINCT basket_id)
  FROM sales_wide GROUP BY sale_date, store_id, channel, is_voided, department;
CREATE SUMMARY unvoided_by_promotion AS SELECT sum(net_amount), sum(quantity), count(DISTINCT basket_id)
  FROM sales GROUP BY sale_date, store_id, channel, is_voided, is_promo;
CREATE SUMMARY unvoided_by_label AS SELECT sum(net_amount), sum(quantity), count(DISTINCT basket_id)
  FROM sales_wide GROUP BY sale_date, store_id, channel, is_voided, is_own_label;
CREATE SUMMARY paid AS SELECT sum(net_amount + tax_amount), count(DISTINCT basket_id)
  FROM sales GROUP BY sale_date, store_id, channel, payment_method;
CREATE SUMMARY paid_by_department AS SELECT sum(net_amount + tax_amount), count(DISTINCT basket_id)
  FROM sales_wide GROUP BY sale_date, channel, payment_method, department;
CREATE SUMMARY paid_by_promotion AS SELECT sum(net_amount), sum(net_amount + tax_amount), count(DISTINCT basket_id)
  FROM sales GROUP BY sale_date, store_id, channel, payment_method, is_promo;
CREATE SUMMARY paid_by_label AS SELECT sum(net_amount), sum(net_amount + tax_amount), count(DISTINCT basket_id)
  FROM sales_wide GROUP BY sale_date, store_id, payment_method, is_own_label;
CREATE SUMMARY by_promotion AS SELECT sum(net_amount), sum(quantity), sum(discount_amount)
  FROM sales GROUP BY sale_date, store_id, channel, is_promo, promo_type;
CREATE SUMMARY by_department AS SELECT sum(net_amount), sum(quantity), sum(net_amount - cost_amount),
  count(DISTINCT basket_id) FROM sales_wide GROUP BY sale_date, store_id, channel, department;
CREATE SUMMARY by_filters AS SELECT sum(net_amount), sum(quantity), sum(discount_amount), sum(net_amount - cost_amount)
  FROM sales_wide GROUP BY week_key, week_start, store_id, channel, is_promo, promo_type, is_own_label, department;
CREATE SUMMARY by_category AS SELECT sum(net_amount), sum(net_amount - cost_amount)
  FROM sales_wide GROUP BY week_key, store_id, department, category;
CREATE SUMMARY by_category_and_day AS SELECT sum(net_amount), sum(discount_amount), sum(net_amount - cost_amount)
  FROM sales_wide GROUP BY sale_date, channel, is_promo, is_own_label, department, category;
CREATE SUMMARY by_subcategory AS SELECT min(unit_price), max(unit_price), avg(unit_price), count(*)
  FROM sales_wide GROUP BY week_key, channel, is_promo, is_own_label, department, subcategory;
CREATE SUMMARY by_product AS SELECT sum(net_amount), sum(quantity), min(unit_price), max(unit_price), avg(unit_price),
  count(*) FROM sales_wide GROUP BY week_key, week_start, product_id;
CREATE SUMMARY by_product_and_channel AS SELECT sum(net_amount), sum(quantity), sum(net_amount - cost_amount)
  FROM sales_wide GROUP BY week_key, week_start, product_id, channel, is_promo;
CREATE SUMMARY by_product_and_day AS SELECT sum(net_amount), sum(quantity) FROM sales GROUP BY sale_date, product_id;
CREATE SUMMARY by_customer AS SELECT sum(net_amount)
  FROM sales GROUP BY sale_date, store_id, channel, customer_id, loyalty_tier;
CREATE SUMMARY receipts AS SELECT min(store_id), max(store_id) FROM sales GROUP BY basket_id;
CREATE SUMMARY customers AS SELECT min(store_id), max(store_id) FROM sales GROUP BY customer_id;
CREATE SUMMARY refunds AS SELECT sum(refund_amount) FROM returns JOIN products USING (product_id)
  JOIN subcategories USING (subcategory_id) JOIN categories USING (category_id) JOIN departments USING (department_id)
  JOIN calendar ON cal_date = return_date GROUP BY week_key, store_id, department;
OPTIMIZE returns;
OPTIMIZE sales;
