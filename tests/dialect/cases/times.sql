CREATE TABLE e (id int, day date, ts timestamp, tz timestamptz, span interval);
INSERT INTO e VALUES (1, '2024-03-10', '2024-03-10 02:30', '2024-03-09 17:00+00', '1 month'),
  (2, '2024-03-31', '2024-11-03 01:30:15.567', '2024-11-03 05:30+00', '49 days'), (3, '2024-04-01', '2024-04-01', '2024-11-03 06:30+00', '-5 hours'),
  (4, NULL, NULL, NULL, NULL);
SET TIME ZONE 'America/New_York';
SELECT date_trunc('month', day), date_trunc('month', day)::date, date_trunc('month', day) + interval '1 month', count(*) FROM e GROUP BY 1;
SELECT date_trunc('week', day)::date, date_trunc('year', day)::timestamp, date_trunc('day', day)::text, extract(epoch FROM date_trunc('month', day)) FROM e;
SELECT id, date_trunc('month', day) = '2024-03-01', date_trunc('month', day) = '2024-03-01 00:00+00', date_trunc('month', day) >= '2024-04-01 04:00:00.000001+00',
  '2024-04-01 04:00+00' <= date_trunc('month', day), date_trunc('day', day) <> DATE '2024-03-10', date_trunc('day', day) < 'infinity', date_trunc('day', day) < ts FROM e;
SELECT id FROM e WHERE date_trunc('month', day) BETWEEN '2024-03-01 00:00+00' AND '2024-04-01 00:00+00';
SELECT date_trunc('hour', tz, 'America/New_York'), date_trunc('hour', tz, 'Asia/Kolkata'), date_trunc('week', day, 'UTC'), date_trunc('day', ts, 'Europe/Berlin') FROM e;
SELECT day AT TIME ZONE 'UTC', '2024-01-01 10:00' AT TIME ZONE 'UTC', tz AT TIME ZONE '+02', ts AT TIME ZONE INTERVAL '-05:30', ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata' FROM e;
-- refused 22023
SELECT tz AT TIME ZONE 'GMT+0100' FROM e;
SELECT tz - ts, tz - day, day - tz, tz - '2024-03-11 12:00', tz - lag(tz) OVER (ORDER BY id), day - date_trunc('month', day), day - ts FROM e;
SELECT day + span, day - span, span + day, day + TIME '10:00', tz + span, tz + '1 day', ts + '1 day', tz + 2 * span, span / 49, span / 2.5, span * 0.3 FROM e;
SELECT tz::time, span::time, ts::time::interval, ts::time - '01:00', 20240307::text::date, '20240307'::date, to_char(day, 'YYYYMMDD')::date FROM e;
SELECT sum(span), avg(span), sum(span) FILTER (WHERE id > 9), sum(DISTINCT span), avg(tz - ts) FROM e;
SELECT id, sum(span) OVER (ORDER BY id), avg(span) OVER (ORDER BY id), every(id < 3) OVER (ORDER BY id) FROM e;
SELECT date_bin('15 minutes', ts, '2000-01-01'), date_bin('1 day', tz, '2000-01-01'), date_bin('7 days', day, DATE '2030-01-07') FROM e;
SELECT (day, day + 30) OVERLAPS ('2024-04-09', '2024-05-01'), (day, span) OVERLAPS (ts, tz) FROM e;
SELECT to_char(tz, 'YYYY-MM'), count(*) FROM e GROUP BY 1;
SELECT to_char(tz, 'Dy HH24:MI OF'), to_char(day, 'WW D OF'), to_char(ts::time, 'HH12:MI am'), to_char(tz - ts, 'DD HH24:MI') FROM e;
SELECT to_date('2024-03-07 10:00:00', 'YYYY-MM-DD'), to_date('2024-10-3', 'IYYY-IW-ID'), to_timestamp('Thursday 7th Mar 24 -03', 'Day DDth Mon YY TZH'), to_timestamp(60);
SELECT clock_timestamp() >= now();
SELECT INTERVAL '90' MINUTE, INTERVAL '1.5' DAY, INTERVAL '2' YEAR, INTERVAL '1.5' SECOND, INTERVAL '1.5' HOUR, INTERVAL '1.5 months', INTERVAL '1.5 weeks', '1:30'::interval, '2 days ago'::interval;
SELECT day = '2024-03-10 10:00', day < '2024-03-10 10:00', ts = '2024-04-01 00:00+05', day IN ('2024-03-10 10:00'), day BETWEEN '2024-03-10T10:00:00Z' AND '2024-03-31T10:00:00Z' FROM e;
SELECT '2024-04-01 00:00+05'::timestamp, '2024-04-01 23:00-05'::date, '10:00+05'::time, ('2024-04-01 00:00+0' || id)::timestamp FROM e;
SELECT greatest(day, ts), least(tz, ts), coalesce(day, tz), CASE WHEN id = 1 THEN day ELSE ts END, date(tz), age(day, '2000-02-29') FROM e;
SELECT make_interval(days => id), make_interval(1, 2, secs => 1.5), make_interval(), justify_interval(span) FROM e;
SELECT ts::timestamp(0), ts::timestamp(1), ts::timestamp(3), ts::timestamp(2) FROM e;
SELECT tz::timestamptz(0), ts::timestamptz(1) FROM e;
SELECT ts::time(0) FROM e;
-- refused 0A000
SELECT span::interval day, span::interval year FROM e;
SELECT coalesce(date_part(NULL::text, date '2024-03-05'), 3) / 2;
-- refused 0A000
SELECT date_part(CASE WHEN current_date > '2000-01-01' THEN 'month' END, date '2024-03-05') / 2;

-- In a repeated hour, the later instant can show the earlier time.
CREATE TABLE instants (z timestamptz);
INSERT INTO instants VALUES ('2024-11-03 01:40-04'), ('2024-11-03 01:10:20.5-05'), ('2024-03-10 03:30-04'), ('2024-02-29 23:00-05'), ('1969-12-31 23:59:59.9995+00'), ('1500-03-01 12:00+00'), ('0044-03-15 12:00+00 BC'), (NULL);
SELECT age(a.z, b.z), age(a.z, b.z::date), age(a.z::date, b.z), age(a.z::timestamp, b.z), age(a.z, b.z::timestamp), age(a.z, '2024-01-31 12:00') FROM instants a, instants b;

-- Units, ranges of fields and zones, as tools write them.
SET TimeZone = 'UTC';
SELECT date_trunc('qtr', t), date_trunc('QTR', t::timestamptz), date_part('qtr', t), extract(qtr FROM t), date_part('j', t::date)
  FROM (VALUES (timestamp '2024-05-15 10:11:12')) v(t);
SELECT interval '1-2' year to month, interval '-1-11' year to month, interval '3 4' day to hour, interval '-3 4' day to hour;
SELECT interval '1 12:30' day to minute, interval '-1 2:03:04.5' day to second, interval '+0 00:00:01' day to second;
SELECT interval '05:30' hour to minute, interval '-00:30' hour to minute, interval '-100:00:01' hour to second, interval '-1:02.25' minute to second;
-- refused 0A000
SELECT interval '1 day 2 hours 3 seconds' day to hour;
SELECT t AT TIME ZONE interval '05:30' hour to minute, t AT TIME ZONE 'EST5', t AT TIME ZONE 'JST-9', t AT TIME ZONE 'IST-5:30'
  FROM (VALUES (timestamp '2024-05-15 10:00')) v(t);
SELECT z, ('2024-05-15 10:00 ' || z)::timestamptz FROM unnest('{IDT,NPT,MYT,PHT,COT,PET,BOT,UYT,BRST}'::text[]) z;
SET TIME ZONE '+05:30';
SELECT timestamptz '2024-05-15 10:00+00';
SET TIME ZONE '+00:00';
SELECT timestamptz '2024-05-15 10:00+00';
SET TIME ZONE 'EST5';
SELECT timestamptz '2024-05-15 10:00+00';
