-- The census of what all databases share. See census.go.
select coalesce(json_agg(line), '[]') from (
	select format('the attributes of the role %s (%s)', oid::regrole, left(encode(sha256(textsend(row(rolsuper, rolinherit, rolcreaterole,
		rolcreatedb, rolcanlogin, rolreplication, rolbypassrls, rolconnlimit, rolpassword, rolvaliduntil)::text)), 'hex'), 8))
	from pg_authid where oid = 10 or oid >= 16384
union all
	select format('the membership of %s in %s%s', member::regrole, roleid::regrole, case when admin_option then ', with admin option' end)
	from pg_auth_members
union all
	select format('the default of %s for %s in %s', split_part(setting, '=', 1), coalesce(nullif(setrole, 0)::regrole::text, 'all roles'),
		coalesce((select quote_ident(datname) from pg_database where oid = setdatabase), 'all databases'))
	from pg_db_role_setting, unnest(setconfig) setting
	-- A setting that this version lacks would have no effect.
	where split_part(setting, '=', 1) like '%.%' or current_setting(split_part(setting, '=', 1), true) is not null
union all
	select format('the properties of the database %I %s', datname, row(datdba::regrole, pg_encoding_to_char(encoding), datlocprovider,
		datcollate, datctype, datistemplate, datallowconn, datconnlimit,
		array(select item::text from unnest(coalesce(datacl, acldefault('d', datdba))) item order by 1)))
	from pg_database
union all
	select format('the properties of the tablespace %I %s', spcname, row(spcowner::regrole, spcoptions,
		array(select item::text from unnest(coalesce(spcacl, acldefault('t', spcowner))) item order by 1)))
	from pg_tablespace
union all
	-- Every initdb grants these.
	select format('the absence of the membership of pg_monitor in %s', granted)
	from unnest('{pg_read_all_settings, pg_read_all_stats, pg_stat_scan_tables}'::regrole[]) granted
	where not exists (select from pg_auth_members where member = 'pg_monitor'::regrole and roleid = granted)
union all
	select format('the comment %L on the %s %s', description, type, identity) from pg_shdescription, pg_identify_object(classoid, objoid, 0)
union all
	select format('the security label %L on the %s %s', label, type, identity) from pg_shseclabel, pg_identify_object(classoid, objoid, 0)
) lines (line)
