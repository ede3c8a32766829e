-- This writes a query for the rows that describe a database's objects, each with the part of which object it is. See builtins.go.
-- Each column has one type throughout, so that the planner leaves out the content wherever that is not wanted.
select string_agg(format('select %s, %s, %s::int, %L::text, xmin::text::bigint, %s from %s r', class, id, sub, part, content, catalog), ' union all ')
from (
	select c.oid::regclass::text, c.oid || '::oid', 'oid', '0', 'definition',
		-- A rule's tree has the places of its words in the statement that made it.
		case relname when 'pg_rewrite' then 'jsonb_build_array(pg_get_ruledef(oid), ev_enabled)' else 'to_jsonb(r)' end
	from pg_class c join pg_attribute on attrelid = c.oid and attname = 'oid'
	where relnamespace = 'pg_catalog'::regnamespace and relkind = 'r' and c.oid < 16384 and not relisshared
		and relname not in ('pg_enum', 'pg_largeobject_metadata')
union all
	select oid::regclass::text, '''pg_class''::regclass::oid', 'tableoid', '0', 'rows', 'to_jsonb(r)'
	from pg_class where relnamespace = to_regnamespace('information_schema') and relkind = 'r' and oid < 16384
union all
	select catalog, coalesce(class::regclass::oid || '::oid', 'classoid'), id, sub, part, 'to_jsonb(r)' from (values
		('pg_attribute', 'pg_class', 'attrelid', 'attnum', 'definition'),
		('pg_aggregate', 'pg_proc', 'aggfnoid::oid', '0', 'definition'),
		('pg_range', 'pg_type', 'rngtypid', '0', 'definition'),
		('pg_ts_config_map', 'pg_ts_config', 'mapcfg', '0', 'mapping'),
		('pg_description', null, 'objoid', 'objsubid', 'comment'),
		('pg_seclabel', null, 'objoid', 'objsubid', 'security label')
	) unnumbered (catalog, class, id, sub, part)
) catalogs (catalog, class, id, sub, part, content)
