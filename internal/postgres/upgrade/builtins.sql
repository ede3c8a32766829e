-- This describes each built-in object of one database, part by part. See builtins.go.
with built_in as (select * from $rows)
select json_agg(json_build_object('object', type || ' ' || identity, 'part', part, 'state', state, 'internal',
	sub <> 0 or (class, id) in (select classid, objid from pg_depend where deptype = 'i')))
from (
	-- Privileges are described below. The other columns that are left out change in a vacuum, or with the operating system.
	select class, id, sub, part, left(encode(sha256(textsend(string_agg(kept, '' order by kept))), 'hex'), 8)
	from built_in, lateral (select (content - '{relacl, attacl, proacl, typacl, lanacl, nspacl, collversion, relpages, reltuples, relallvisible,
		relallfrozen, relfrozenxid, relminmxid, relfilenode, relhassubclass}'::text[])::text) row_text (kept)
	group by class, id, sub, part
union all
	-- Version 17 added MAINTAIN, which the upgrade gives to each owner.
	select class::regclass, id, sub, 'privileges', array_to_string(array(
		select format('%s %s%s', coalesce(nullif(grantee, 0)::regrole::text, 'public'), privilege_type, case when is_grantable then '*' end)
		from aclexplode(nullif(acl, '{}')) where privilege_type <> 'MAINTAIN' or grantee <> owner order by 1), ', ')
	from (
		select 'pg_class', oid, 0, relowner, coalesce(relacl, acldefault('r', relowner)) from pg_class
		union all select 'pg_class', attrelid, attnum, null, attacl from pg_attribute
		union all select 'pg_proc', oid, 0, proowner, coalesce(proacl, acldefault('f', proowner)) from pg_proc
		union all select 'pg_type', oid, 0, typowner, coalesce(typacl, acldefault('T', typowner)) from pg_type
		union all select 'pg_language', oid, 0, lanowner, coalesce(lanacl, acldefault('l', lanowner)) from pg_language
	) grants (class, id, sub, owner, acl)
	where id < 16384
) parts (class, id, sub, part, state), pg_identify_object(class, id, sub)
