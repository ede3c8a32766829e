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
)

const (
	auditEvery = time.Second
	// Unless it has grown much, the data directory is walked every straysEvery while it may hold a stray, every sizeEvery while
	// its files change, and otherwise every surveyEvery.
	straysEvery, sizeEvery, surveyEvery = 10 * time.Second, time.Minute, 10 * time.Minute
	// auditNews is what may change the answers to an audit's queries.
	auditNews = server.SettingsChanged | server.CatalogChanged | server.SlotsChanged
	// maxHeldWAL is how much a slot may hold unremarked, on a disk with twice that free.
	maxHeldWAL = 1 << 30
)

// hidesLog is a pattern for the settings, as name=value, with which a commit that gives up waiting leaves no sign in the server's log.
const hidesLog = `log_min_messages=(error|log|fatal|panic)|log_error_verbosity=(terse|default)`

// auditQuery finds what only a person can put right. Each column but the first is an alert, or null.
// The first says whether there is a slot or a subscription of the users', whose state changes with no event.
// The guard's own stream is known by its password, since its role may have been renamed.
const auditQuery = server.Briefly + `select
	exists (select from pg_get_replication_slots() where slot_name !~ '^cellmend_')
		or exists (select from pg_subscription) and not pg_is_in_recovery(),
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

// auditor keeps the replica's alerts up to date. Each round gathers what the other parts know, which costs next to nothing.
// It asks the server and walks the files only if what they would say may have changed.
type auditor struct {
	e      *Engine
	copies subscriptions.FailingCopies
	// told has the alerts that the server's answers gave, and settled says that only news can change those.
	told    []string
	settled bool
	// The data directory was last walked at surveyed, when the log ended at surveyedEnd. The next walk is due after rest.
	strays            []string
	size, surveyedEnd uint64
	surveyed          time.Time
	rest              time.Duration
}

func (a *auditor) run(ctx context.Context) {
	e := a.e
	var last []string
	const resized = server.FilesChanged | server.FilesWritten
	for rounds := e.home.Lull.Rounds(server.AuditLoop, auditNews|resized|server.StraySeen); ctx.Err() == nil; rounds.Beat(ctx, auditEvery) {
		if a.settled = a.settled && !rounds.Heard(auditNews); rounds.Told(server.StraySeen) {
			a.rest = straysEvery
		} else if rounds.Told(resized) {
			a.rest = min(a.rest, sizeEvery)
		}
		a.survey()
		// The probe judges a server that does not answer. Asking it also brings up to date whether the access rules admit anybody.
		asks := !a.settled
		if alerts, err := a.audit(ctx); err == nil && (asks || !slices.Equal(alerts, last)) {
			last = alerts
			e.announce(func() { e.alerts = alerts })
		}
	}
}

func (a *auditor) survey() {
	e := a.e
	// A host takes a copy by this size, so a load that adds much to it is measured at once.
	if end := uint64(e.look().end); time.Since(a.surveyed) > a.rest-auditEvery/2 || end > a.surveyedEnd+a.size/8 {
		a.size, a.strays = e.home.Survey(currentData)
		// No event tells that a stray has gone.
		if a.surveyed, a.surveyedEnd, a.rest = time.Now(), end, surveyEvery; len(a.strays) > 0 {
			a.rest = straysEvery
		}
		e.get(func() { e.dataBytes = a.size })
	}
}

func (a *auditor) audit(ctx context.Context) (alerts []string, err error) {
	e := a.e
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
	quiet := a.settled && s.Up && !s.OtherStreams
	if s.Up && len(alerts) == 0 {
		if !quiet {
			err = a.askServer(ctx)
		}
		archive, failed := e.archive.Alert(ctx, quiet)
		alerts, err = slices.Concat(a.told, []string{archive}, e.files.Findings().Alerts), errors.Join(err, failed)
		if s.Frozen != "" {
			alerts = append(alerts, fmt.Sprintf("the server's process %q is frozen", s.Frozen))
		}
		report("no new client gets in to the database postgres, and perhaps to any: ", s.Barred)
		report("reads are slow, since the server's WAL buffers can't be read: ", unreadable)
	}
	if a.settled = a.settled && err == nil; len(a.strays) > 0 {
		const strays = "a copy or rewind would drop or fail on these links and other users' files in the data directory: "
		alerts = append(alerts, strays+strings.Join(a.strays, ", "))
	}
	alerts = slices.Concat(alerts, e.archive.AsideAlerts(), e.unlogged.Alerts(), e.slots.Alerts(ctx))
	for i := range alerts {
		alerts[i] = strings.ToValidUTF8(alerts[i], "?") // a name may be in any encoding
	}
	return slices.DeleteFunc(alerts, func(alert string) bool { return alert == "" }), err
}

func (a *auditor) askServer(ctx context.Context) error {
	e := a.e
	free, err := e.opts.FreeSpace(e.home.Name())
	if err != nil {
		return err
	}
	row, err := e.session.Row(ctx, fmt.Sprintf(auditQuery, min(maxHeldWAL, free/2), e.slots.Stranded()))
	wrong := e.access.Check(ctx)
	if err != nil {
		return err
	}
	restless := row[0] == "t"
	if a.told = row[1:]; wrong != nil {
		a.told = append(a.told, wrong.Error())
	}
	if restless {
		a.told = append(a.told, a.copies.Alerts(ctx, e.session, time.Now())...)
	}
	alerted := slices.ContainsFunc(a.told, func(alert string) bool { return alert != "" })
	a.settled = !restless && !alerted && !e.access.NamesFiles()
	return nil
}
