package server

// GuardRole is the superuser that a guard logs in as, so that nothing an
// administrator does to another role can lock it out. The server trusts it, so
// the port must let no client take it.
const GuardRole = "cellmend"

// CreateGuardRole also gives the role a privilege, which makes DROP ROLE fail.
const CreateGuardRole = "create role " + GuardRole + " superuser login; grant set on parameter log_statement to " + GuardRole

// asGuard is the part of a connection string that all of a guard's sessions share.
// Its options outrank those of ALTER SYSTEM, ALTER ROLE and ALTER DATABASE.
const asGuard = "dbname=" + usualDatabase + " user=" + GuardRole + ` options='-c role=none -c search_path=pg_catalog` +
	` -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 -c default_transaction_isolation=read\\ committed` +
	` -c session_preload_libraries= -c local_preload_libraries= -c synchronous_commit=local` +
	` -c log_statement=none -c log_duration=off -c log_min_duration_statement=-1'`
