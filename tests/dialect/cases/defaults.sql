CREATE TABLE made (id int,
  c0 text DEFAULT 'abcd'::varchar(2),
  c1 varchar(2) DEFAULT 'abcd'::varchar(2),
  c2 char(3) DEFAULT 'abcd'::char(2),
  c3 text DEFAULT 'it''s  '::char(6),
  c4 text DEFAULT 'x'::varchar,
  c5 int DEFAULT 2.5,
  c6 int DEFAULT 25e-1,
  c7 int DEFAULT 2.5::float8,
  c8 int DEFAULT 2.5::float8::numeric,
  c9 text DEFAULT 1e3,
  c10 text DEFAULT 1.50,
  c11 text DEFAULT 1::float8,
  c12 text DEFAULT true,
  c13 text DEFAULT '14 months'::interval,
  c14 text DEFAULT 'ab'::bytea,
  c15 json DEFAULT '{"b":1,"a":2}'::jsonb,
  c16 jsonb DEFAULT '{"b":1}'::jsonb,
  c17 numeric(5, 2) DEFAULT 1.005::float8,
  c18 numeric DEFAULT 1.5,
  c19 float8 DEFAULT 0.1::real,
  c20 float8 DEFAULT 1e300,
  c21 real DEFAULT 0.1,
  c22 bool DEFAULT false,
  c23 timestamp DEFAULT date '2020-01-02',
  c24 int DEFAULT NULL::int);
INSERT INTO made (id) VALUES (1);
SELECT * FROM made;

CREATE TABLE altered (id int);
INSERT INTO altered VALUES (1);
ALTER TABLE altered ADD t text DEFAULT 'abcd'::varchar(2), ADD n int DEFAULT 25e-1, ADD m int DEFAULT 2.5;
INSERT INTO altered (id) VALUES (2);
ALTER TABLE altered ALTER t SET DEFAULT 'wxyz'::char(3), ALTER n SET DEFAULT 45e-1, ALTER m SET DEFAULT -0.5;
INSERT INTO altered (id) VALUES (3);
ALTER TABLE altered ALTER t SET DEFAULT 1::float8, ALTER n SET DEFAULT 6.5, ALTER n TYPE bigint, ALTER m DROP DEFAULT;
INSERT INTO altered (id) VALUES (4);
SELECT * FROM altered;
