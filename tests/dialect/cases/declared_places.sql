CREATE TABLE s (id int, region int, amount numeric(12, 2), units int, bare numeric);
INSERT INTO s VALUES (1, 1, NULL, 3, 1.50), (2, 1, 20, 1, 2), (3, 2, 60.10, 7, 0.250);
CREATE TABLE kept (id int, x numeric);

SELECT CAST(coalesce(amount, 0) AS numeric(12, 2)) || ' EUR', greatest(amount, 1.5)::numeric(12, 2)::text, (CASE WHEN id = 1 THEN 1 ELSE amount END)::numeric(12, 2)::text FROM s;
SELECT coalesce(amount, 0)::numeric(12, 2)::numeric::text, coalesce(amount, 0)::numeric::numeric(12, 2)::text, coalesce(amount, 0)::numeric::text, bare::numeric(38, 20)::text FROM s;
SELECT coalesce(sum(amount), 0)::numeric(38, 2)::text FROM s GROUP BY id;
SELECT c::numeric(12, 2)::text, (SELECT c::numeric(12, 2)::text) FROM (SELECT coalesce(amount, 0) AS c FROM s) t;
SELECT ARRAY[1.5, 2.25]::numeric(3, 2)[]::text;
CREATE VIEW filled AS SELECT id, coalesce(amount, 0)::numeric(12, 2) AS amount FROM s;
SELECT amount::text FROM filled;
INSERT INTO kept SELECT id, coalesce(amount, 0)::numeric(12, 2) FROM s;
UPDATE kept SET x = coalesce(amount, 1)::numeric(12, 2) FROM s WHERE s.id = 1 AND kept.id = 2;
CREATE TABLE made AS SELECT 1.50::numeric(3, 2) AS a, (amount + amount)::numeric(13, 2) AS b FROM s WHERE id = 2;
INSERT INTO made VALUES (1.005, 1.005);
SELECT a::text, b::text FROM made;

SELECT (7 / (SELECT avg(units) / 10 FROM s WHERE id = 1))::text, (SELECT bare FROM s WHERE id = 1)::text, (SELECT avg(amount) FROM s) || '';
SELECT id, (units / (SELECT avg(i.units) / 10 FROM s i WHERE i.region = o.region))::text, (SELECT bare FROM s i WHERE i.id = o.id + 1)::text FROM s o;
SELECT (100 * amount / (SELECT sum(amount) FROM s))::text, (bare / (SELECT sum(bare) FROM s))::text FROM s;
SELECT avg(CASE WHEN width_bucket(units, 0, 10, 5) > 0 THEN units / 7.0 END)::text FROM s;
INSERT INTO kept VALUES (4, (SELECT bare FROM s WHERE id = 1));
UPDATE kept SET x = (SELECT bare FROM s WHERE s.id = kept.id) WHERE id = 3;
MERGE INTO kept USING (SELECT 5 AS id) n ON n.id = kept.id WHEN NOT MATCHED THEN INSERT VALUES (5, (SELECT max(bare) * 1.0 FROM s));
SELECT id, x::text FROM kept;

SELECT GROUPING(region), avg(amount / units)::text FROM s GROUP BY ROLLUP (region);
SELECT GROUPING(id), avg(bare)::text, GROUPING(region, id), stddev(bare)::text, GROUPING(region) FROM s GROUP BY CUBE (region, id);
CREATE VIEW report AS SELECT avg(amount / units) AS price, GROUPING(region) AS all_regions, GROUPING(id) AS all_ids, GROUPING(units) AS all_units FROM s GROUP BY ROLLUP (region, id, units);
SELECT price::int FROM report WHERE all_regions = 1;
SELECT region, GROUPING(region), avg(avg(bare)) OVER (PARTITION BY GROUPING(region))::text FROM s GROUP BY ROLLUP (region) HAVING GROUPING(region) = 0 OR avg(bare) > 1;
SELECT GROUPING(region), sum(bare)::text, (sum(bare) * (0 * random())::numeric)::int FROM s GROUP BY ROLLUP (region);

SELECT jsonb_object_agg(bare, id), json_object_agg(bare, id ORDER BY id), jsonb_object_agg(units / 2.0, id) FROM s;
SELECT json_build_object(bare, id, coalesce(amount, 0), 1), jsonb_build_object(bare, id) ? '1.50' FROM s;
SELECT jsonb_build_object(avg(amount), 1) FROM s;
