package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/subscriptions"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/sched"
)

const (
	auditEvery = time.Second
	// auditsPerSize is how many audits pass between two walks of the data directory.
	auditsPerSize = 10
	// maxHeldWAL is how much a slot may hold unremarked, on a disk with twice that free.
	maxHeldWAL = 1 << 30
)

// hidesLog is a pattern for the settings, as name=value, with which a commit that gives up waiting leaves no sign in the server's log.
const hidesLog = `log_min_messages=(error|log|fatal|panic)|log_error_verbosity=(terse|default)`

// auditQuery finds what only a person can put right. Each column is an alert, or null.
// The guard's own stream is known by its password, since its role may have been renamed.
const auditQuery = server.Briefly + `select
	(select 'replication slots are filling the disk with WAL, or have lost some: advance or drop ' || string_agg(slot_name, ', ' order by slot_name)
		from pg_replication_slots where slot_name !~ '^cellmend_' and (wal_status in ('unreserved', 'lost')
			or case when pg_is_in_recovery() then pg_last_wal_replay_lsn() else pg_current_wal_lsn() end - restart_lsn > %d)),
	(select 'logical slots did not follow the primary, so their subscribers must start again there: on this replica only, drop ' || string_agg(slot_name, ', ' order by slot_name)
		from %s and not active and pg_is_in_recovery()),
	(select 'commits can be lost in a failover: reset ' || string_agg(
			concat(s, ' for role ', coalesce(rolname, 'all'), ' in database ', coalesce(datname, 'all')), ', ' order by rolname, datname, s)
		from pg_db_role_setting left join pg_roles r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
		where s ~* '^(synchronous_commit=(off|local|false|no|0)|` + hidesLog + `)$'
			and not pg_is_in_recovery()),
	(select 'commits can be lost in a failover, since a stream has taken the guard''s application_name: stop the role '
			|| string_agg(distinct usename, ', ') || ', and then switch over'
		from pg_stat_replication where sync_priority > 0 and (select rolpassword from pg_authid where oid = usesysid)
			is distinct from (select rolpassword from pg_authid where rolname = session_user)),
	(select 'no copy or rewind can be made with a tablespace: drop ' || string_agg(spcname, ', ' order by spcname)
		from pg_tablespace where spcname not in ('pg_default', 'pg_global') and not pg_is_in_recovery()),
	(select 'this machine sorts text otherwise than these databases'' indexes, which may then give wrong answers: match the other machines'' C library and ICU, or reindex '
			|| string_agg(datname, ', ' order by datname) || ' and refresh their collation versions'
		from pg_database where datallowconn and datcollversion is not null and datcollversion is distinct from pg_database_collation_actual_version(oid)),
	(select 'the database postgres is missing or closed, or is locked, so the guard uses template1: open it, or create it from template0'
		where current_database() <> '` + server.UsualDatabase + `')`

func (h housekeeper) keepAuditing(ctx context.Context) {
	e := h.e
	var strays []string
	var size, sizedAt uint64
	var copies subscriptions.FailingCopies
	for n := 0; ctx.Err() == nil; n++ {
		// A host takes a copy by this size, so a load that adds much to it is measured at once.
		if end := e.State().End.Index; n%auditsPerSize == 0 || end > sizedAt+size/8 {
			size, strays = e.home.Survey(currentData)
			sizedAt = end
			e.get(func() { e.dataBytes = size })
		}
		// The probe judges a server that does not answer.
		if alerts, err := h.audit(ctx); err == nil {
			if len(strays) > 0 {
				alerts = append(alerts, "a copy or rewind would drop or fail on these links and other users' files in the data directory: "+strings.Join(strays, ", "))
			}
			alerts = append(alerts, e.archive.AsideAlerts()...)
			alerts = append(alerts, copies.Alerts(ctx, e.session, time.Now())...)
			for i := range alerts {
				alerts[i] = strings.ToValidUTF8(alerts[i], "?") // a name may be in any encoding
			}
			alerts = slices.Concat(alerts, e.unlogged.Alerts(), e.slots.Alerts(ctx))
			e.announce(func() { e.alerts = alerts })
		}
		sched.Rest(ctx, auditEvery)
	}
}

func (h housekeeper) audit(ctx context.Context) (alerts []string, err error) {
	e := h.e
	free, err := e.opts.FreeSpace(e.home.Name())
	if err != nil {
		return nil, err
	}
	var s serverState
	var rebuilding error
	_, unreadable := e.commits.ReadsMemory()
	e.get(func() { s, rebuilding = e.server, e.rebuilder.Failure() })
	report := func(what string, cause error) {
		if cause != nil {
			alerts = append(alerts, what+cause.Error())
		}
	}
	report("the role "+server.GuardRole+" must be a superuser, with the password that the guard gave it: ", s.LockedOut)
	report("its data can't be rebuilt: ", rebuilding)
	if s.Closed {
		alerts = append(alerts, "it takes no clients until the primary ends each transaction that has over 64 subtransactions, such as savepoints, but it can be promoted")
	}
	if !s.Up || len(alerts) > 0 {
		return alerts, nil
	}
	if s.Promoted {
		supervisor.MakeWay(ctx, e.session)
	}
	row, err := e.session.Row(ctx, fmt.Sprintf(auditQuery, min(maxHeldWAL, free/2), e.slots.Stranded()))
	archive, failed := e.archive.Alert(ctx)
	for _, alert := range append(row, archive) {
		if alert != "" {
			alerts = append(alerts, alert)
		}
	}
	alerts = append(alerts, e.files.Findings().Alerts...)
	if s.Frozen != "" {
		alerts = append(alerts, fmt.Sprintf("the server's process %q is frozen", s.Frozen))
	}
	report("no new client gets in to the database postgres, and perhaps to any: ", s.Barred)
	report("reads are slow, since the server's WAL buffers can't be read: ", unreadable)
	report("", e.access.Check(ctx))
	return alerts, errors.Join(err, failed)
}
