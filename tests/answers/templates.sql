-- PostgreSQL's templates for dates and times.

-- case: to_char
-- only in duckdb
CREATE TABLE t AS SELECT TIMESTAMP '2026-03-01 15:04:05.012345' AS ts UNION ALL SELECT NULL UNION ALL SELECT TIMESTAMP 'infinity';
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI:SS.US') FROM t;
--> 2026-03-01 15:04:05.012345
--> NULL
--> NULL
SELECT to_char(ts, 'Month/MON/dy/FMDay FMDD, yy "Q"Q FMHH12 pm MS% IYYY-IW-ID DDD') FROM t WHERE isfinite(ts);
--> March    /MAR/sun/Sunday 1, 26 Q1 3 pm 012% 2026-09-7 060
SELECT to_char(DATE '2026-03-01', 'YYYYMMDD'), to_char(TIMESTAMPTZ '2026-03-01 23:00+00', 'DD HH24');
--> 20260301 | 01 23
SELECT to_char(1.5, '9D9');
--> ERROR 0A000
SELECT to_char(DATE '2026-03-01', 'DDth');
--> 01st

-- case: to_date and to_timestamp
CREATE TABLE t AS SELECT '05 Dec 2024' AS written;
SELECT to_date(written, 'DD Mon YYYY') FROM t;
--> 2024-12-05
SELECT to_timestamp('2024-12-05 1:02:03.4 PM', 'YYYY-MM-DD HH:MI:SS.MS AM'), to_timestamp(60);
--> 2024-12-05 13:02:03.4+00 | 1970-01-01 00:01:00+00
SELECT to_date('05/12/69', 'DD/MM/YY');
--> 2069-12-05
