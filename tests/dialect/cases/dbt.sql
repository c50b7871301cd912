-- Statements of the kinds that dbt sends for merges, microbatches, snapshots, contracts and materialized views.
CREATE TABLE "dbt"."source" AS
  SELECT i AS id, i * 10 AS size, TIMESTAMP '2026-01-01' + i * INTERVAL '12 hours' AS changed FROM generate_series(1, 6) i;
-- A contract compares the columns of two empty results, and declares its table before it fills it.
select * from (select cast(null as int) as id, cast(null as text) as label) as __dbt_sbq where false limit 0;
BEGIN;
create table "dbt"."m__dbt_tmp" (id int not null primary key, size int unique, changed timestamp);
insert into "dbt"."m__dbt_tmp" (id, size, changed) (select id, size, changed from (select * from source where id < 4) as model_subq);
alter table "dbt"."m__dbt_tmp" rename to "m";
grant select on "dbt"."m" to public;
COMMIT;
drop table if exists "dbt"."m__dbt_backup" cascade;
-- A microbatch is a merge of one day's rows.
create temporary table "m__dbt_tmp_20260102" as (select id, size + 1 as size, changed from
  (select * from "dbt"."source" where changed >= '2026-01-02 12:00:00+00:00' and changed < '2026-01-03 12:00:00+00:00') _dbt_et_filter_subq_source);
select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from INFORMATION_SCHEMA.columns
  where table_name = 'm__dbt_tmp_20260102' ORDER BY ordinal_position;
BEGIN;
merge into "dbt"."m" as DBT_INTERNAL_DEST using "m__dbt_tmp_20260102" as DBT_INTERNAL_SOURCE
  on ((DBT_INTERNAL_SOURCE.id = DBT_INTERNAL_DEST.id)) and (DBT_INTERNAL_SOURCE.changed = DBT_INTERNAL_DEST.changed)
  when matched then update set "id" = DBT_INTERNAL_SOURCE."id", "size" = DBT_INTERNAL_SOURCE."size"
  when not matched then insert ("id", "size", "changed") values ("id", "size", "changed");
COMMIT;
SELECT * FROM m;
-- A snapshot closes the rows that have changed, and adds their successors.
create table "dbt"."snap" as (select *, md5(coalesce(cast(id as varchar), '') || '|' || coalesce(cast(changed as varchar), '')) as dbt_scd_id,
  changed as dbt_valid_from, coalesce(nullif(changed, changed), null) as dbt_valid_to from (select * from m) sbq);
UPDATE source SET size = 0, changed = changed + INTERVAL '9 days' WHERE id = 2;
create temporary table "snap__dbt_tmp" as (
  with snapshotted as (select *, id as dbt_unique_key from "dbt"."snap" where dbt_valid_to is null),
  arriving as (select *, id as dbt_unique_key, changed as dbt_valid_from from source)
  select 'insert' as dbt_change_type, a.*, coalesce(nullif(a.changed, a.changed), null) as dbt_valid_to,
    md5(a.id || '|' || a.changed) as dbt_scd_id
  from arriving a left outer join snapshotted s on s.dbt_unique_key = a.dbt_unique_key
  where s.dbt_unique_key is null or (s.dbt_unique_key is not null and (s.dbt_valid_from < a.changed))
  union all
  select 'update', a.*, a.changed, s.dbt_scd_id from arriving a join snapshotted s on s.dbt_unique_key = a.dbt_unique_key
  where s.dbt_valid_from < a.changed);
BEGIN;
update "dbt"."snap" set dbt_valid_to = DBT_INTERNAL_SOURCE.dbt_valid_to from "snap__dbt_tmp" as DBT_INTERNAL_SOURCE
  where DBT_INTERNAL_SOURCE.dbt_scd_id::text = "dbt"."snap".dbt_scd_id::text
  and DBT_INTERNAL_SOURCE.dbt_change_type::text in ('update'::text, 'delete'::text) and "dbt"."snap".dbt_valid_to is null;
insert into "dbt"."snap" ("id", "size", "changed", "dbt_valid_from", "dbt_valid_to", "dbt_scd_id")
  select s."id", s."size", s."changed", s."dbt_valid_from", s."dbt_valid_to", s."dbt_scd_id" from "snap__dbt_tmp" as s
  where s.dbt_change_type::text = 'insert'::text;
COMMIT;
SELECT * FROM snap;
create materialized view if not exists "dbt"."sizes" as select size, count(*) from m group by 1;
refresh materialized view "dbt"."sizes";
select matviewname as name, schemaname as schema, 'materialized_view' as type from pg_matviews where schemaname ilike 'dbt';
SELECT * FROM sizes;
drop materialized view if exists "dbt"."sizes" cascade;
-- A materialized view has indexes, which dbt looks for before it refreshes it.
create materialized view "dbt"."sizes" as select size, count(*) as n from source group by 1;
create unique index if not exists "by_size" on "dbt"."sizes" using btree (size);
select i.relname, m.amname, ix.indisunique from pg_index ix join pg_class i on i.oid = ix.indexrelid
  join pg_am m on m.oid = i.relam join pg_class t on t.oid = ix.indrelid where t.relname = 'sizes' and t.relkind in ('r', 'm');
drop index if exists "dbt"."by_size";
select indexname from pg_indexes where tablename = 'sizes';
-- A view keeps its sources from being dropped without CASCADE.
create view "dbt"."few" as select * from sizes where n < 5;
-- fails 42809
create index on "dbt"."few" (size);
-- fails 2BP01
drop table source;
-- fails 2BP01
drop materialized view sizes;
drop materialized view sizes cascade;
-- fails 42P01
select * from few;
