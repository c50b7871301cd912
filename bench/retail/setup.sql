-- What an administrator would declare for this portal: python -m bench retail --setup bench/retail/setup.sql
ALTER TABLE sales SET (cluster_by = 'period(sale_date), store_id, sale_date');
CREATE SORTED COPY sales_by_supplier AS
  SELECT s.product_id, s.sale_date, s.store_id, s.basket_id, s.customer_id, s.loyalty_tier, s.channel, s.quantity,
    s.unit_price, s.discount_amount, s.net_amount, s.cost_amount, s.is_promo, s.promo_type, s.is_voided
  FROM sales s JOIN products p ON p.product_id = s.product_id ORDER BY p.supplier_id;
OPTIMIZE sales;
