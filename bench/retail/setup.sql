-- What an administrator would declare for this portal: python -m bench retail --setup bench/retail/setup.sql
ALTER TABLE sales SET (cluster_by = 'period(sale_date), store_id, sale_date');
OPTIMIZE sales;
