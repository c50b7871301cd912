SET TimeZone = 'UTC';
SELECT current_timestamp(0) = now()::timestamptz(0) AS a, CURRENT_TIMESTAMP(3) = now()::timestamptz(3) AS b, current_timestamp(6) = now() AS c;
SELECT localtimestamp(2) = localtimestamp::timestamp(2) AS a, localtime(0) = localtime::time(0) AS b;
SELECT current_timestamp(0), localtimestamp(3), localtime(1) WHERE false;
SELECT pg_typeof(current_timestamp(0)), pg_typeof(localtimestamp(3)), pg_typeof(localtime(1));
CREATE TABLE stamped (seen timestamptz);
INSERT INTO stamped VALUES (current_timestamp(0));
SELECT seen = date_trunc('second', seen) AS whole FROM stamped WHERE seen > current_timestamp(0) - interval '1 day';

CREATE TABLE made AS SELECT now()::timestamptz(0) AS z, now()::time(0) AS t, now()::timestamp(2) AS s WHERE false;
INSERT INTO made VALUES ('2024-01-31 23:59:59.666', '10:00:00.666', '2024-01-31 10:00:00.666');
-- bug 4025
SELECT * FROM made;

-- bug 4026
CREATE TABLE instants (x timestamptz(3));
-- bug 4026
CREATE TABLE clocks (x time(0));
-- bug 4026
SELECT interval 'P1DT2H';
-- bug 4026
SELECT E'\\000\\377'::bytea;
-- bug 4026
SELECT count(tableoid) > 0 AS has_any FROM pg_class;
-- bug 4026
SHOW max_index_keys;
