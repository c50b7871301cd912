-- case: intervals whose fields differ in sign
SELECT INTERVAL '1 day' - INTERVAL '2 hours' < INTERVAL '23 hours', INTERVAL '1 month -1 day' = INTERVAL '29 days';
--> t | t
CREATE TABLE t (id INT, x INTERVAL) WITH (file_rows = 1, auto_compact = false);
INSERT INTO t VALUES (1, '1 day -2 hours'), (2, '23 hours'), (3, '22 hours'), (4, '-1 month 31 days'), (5, '-1 day 1 hour');
SELECT id FROM t ORDER BY x, id;
--> 5
--> 1
--> 3
--> 2
--> 4
SELECT count(DISTINCT x), count(*) FILTER (x < INTERVAL '23 hours') FROM t;
--> 4 | 3
