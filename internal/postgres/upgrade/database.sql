-- The census of one database. See census.go.
select coalesce(json_agg(line), '[]') from (
	-- Older versions have one more word in a transform's name.
	select format('the %s %s', type, case type when 'transform' then replace(identity, ' on language ', ' language ') else identity end)
	from ($objects) objects (class, id), pg_identify_object(class, id, 0)
	-- An internal part comes with its object, and may get another name.
	where not exists (select from pg_depend where classid = class and objid = id and objsubid = 0
			and deptype in ('i', 'P', 'S') and (refclassid, refobjid) <> (class, id))
		and schema is distinct from 'pg_toast'
union all
	select format('the %s bytes of %s', pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0), oid::regclass)
	from pg_class
	where (oid >= 16384 or oid = 'pg_largeobject'::regclass) and relkind in ('r', 'm', 'i') and relpersistence = 'p'
		and relnamespace <> 'pg_toast'::regnamespace
union all
	select format('the value %s of the sequence %s', pg_sequence_last_value(oid), oid::regclass)
	from pg_class where relkind = 'S' and relpersistence = 'p'
union all
	select format('the label %L of %s', enumlabel, enumtypid::regtype) from pg_enum
union all
	select format('the %s large objects', count(*)) from pg_largeobject_metadata
union all
	select format('the privileges on the schema %I %s', nspname,
		array(select item::text from unnest(coalesce(nspacl, acldefault('n', nspowner))) item order by 1))
	from pg_namespace
union all
	select 'the absence of the schema public' where to_regnamespace('public') is null
) lines (line)
-- What a session has left in its temporary schema belongs to nobody.
where line !~ '\mpg_(toast_)?temp(_\d+)?\M'
