package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// A server is compared with its declaration every compareEvery, and after a change every compareSoon.
	compareEvery, compareSoon = time.Second, 100 * time.Millisecond
	// settlingLooks is how many comparisons after a change ask the server too, since a reload is only a signal.
	settlingLooks = 3

	// A setting that waits for a restart is no error. One that was taken out of the files is named only in the error's text.
	// The server does not know that its archive_library, which is pinned for each run, waits for one too.
	declaredQuery = server.Briefly + `select (select string_agg(name, ' ' order by name) from pg_settings where pending_restart or name = 'archive_library' and setting <>
			coalesce((select f.setting from pg_file_settings f where lower(f.name) = 'archive_library' order by seqno desc limit 1), '')),
		(select datcollate from pg_database where datname = 'template1'),
		(select string_agg(concat(name, ': ', error), '; ' order by name) from pg_file_settings f
			where error is not null and not exists (select from pg_settings s
				where s.pending_restart and coalesce(f.name, split_part(f.error, '"', 2)) = s.name))`
)

// serverFacts is what only a running server can say of how it stands to a declaration.
type serverFacts struct {
	process       *server.Process
	revision      uint64
	looks         int
	awaitsRestart []string
	objections    []string
}

// keepDeclared reports what differs from the declaration. It changes nothing: that takes a repair, under the replica's lock.
func (e *Engine) keepDeclared(ctx context.Context) {
	var facts serverFacts
	for rest := compareSoon; sched.Rest(ctx, rest); {
		d := e.declaring.current.Load()
		if rest = compareEvery; d.Revision == 0 {
			continue
		}
		var s serverState
		if e.get(func() { s = e.server }); facts.process != s.process || facts.revision != d.Revision || !e.Declared().GetChecked() && facts.looks >= settlingLooks {
			facts = serverFacts{process: s.process, revision: d.Revision}
		}
		if s.up && facts.looks < settlingLooks {
			rest = compareSoon
			e.askServer(ctx, d, &facts)
		}
		if e.compare(d, facts) {
			e.announce(func() {})
		}
	}
}

func (e *Engine) askServer(ctx context.Context, d *declaration, facts *serverFacts) {
	row, err := e.session.Row(ctx, declaredQuery)
	if err != nil {
		return // the probe judges a server that does not answer
	}
	facts.looks, facts.awaitsRestart, facts.objections = facts.looks+1, strings.Fields(row[0]), nil
	// A file's value for a fixed setting is never taken up.
	facts.awaitsRestart = slices.DeleteFunc(facts.awaitsRestart, func(name string) bool { return e.home.Reserved(currentData, name) })
	spelt := func(locale string) string { return strings.ReplaceAll(strings.ToLower(locale), "-", "") }
	if d.Locale != "" && spelt(row[1]) != spelt(d.Locale) {
		facts.objections = append(facts.objections, fmt.Sprintf("its locale is %s, not %s, and can't be changed", row[1], d.Locale))
	}
	if row[2] != "" {
		facts.objections = append(facts.objections, "the server refuses "+row[2])
	}
	if refusal := e.home.TryAsClient(ctx, d.Settings); refusal != nil {
		facts.objections = append(facts.objections, "no client can log in: "+refusal.Message)
	}
	for _, raised := range facts.process.Raised {
		if name, _, _ := strings.Cut(raised, "="); !slices.Contains(d.names(), name) {
			// The next start raises it again.
			facts.awaitsRestart = slices.DeleteFunc(facts.awaitsRestart, func(other string) bool { return other == name })
		} else if !slices.Contains(d.Settings, raised) && lower(d, raised) {
			facts.objections = append(facts.objections, "the server needs at least "+raised)
		}
	}
	if wrong := e.access.Objection(ctx); wrong != nil && d.rules() != "" {
		facts.objections = append(facts.objections, wrong.Error())
	}
}

// lower reports whether a declaration asks for less than a server was started with. A level, as opposed to a number, always is.
func lower(d *declaration, raised string) bool {
	name, floor, _ := strings.Cut(raised, "=")
	_, value, _ := strings.Cut(d.Settings[slices.Index(d.names(), name)], "=")
	var asked, needed int
	_, notNumbers := fmt.Sscan(value+" "+floor, &asked, &needed)
	return notNumbers != nil || asked < needed
}

// compare reads the server's files, and reports whether the engine's account has changed.
func (e *Engine) compare(d *declaration, facts serverFacts) bool {
	e.declaring.writing.Lock()
	defer e.declaring.writing.Unlock()
	if d != e.declaring.current.Load() {
		return false
	}
	if err := e.reloadDeclared(); err != nil {
		e.opts.Log.Warn("the server could not be told of its new settings", "error", err)
	}
	report := &api.Declared{Revision: d.Revision, Checked: facts.looks >= settlingLooks, AwaitsRestart: facts.awaitsRestart, Objections: slices.Clone(facts.objections)}
	note := func(list *[]string, format string, names []string) {
		if len(names) > 0 {
			*list = append(*list, strings.ToValidUTF8(fmt.Sprintf(format, strings.Join(names, ", ")), "?"))
		}
	}
	if err := e.declaring.failure; err != nil {
		report.Drift = append(report.Drift, err.Error())
	}
	if facts.process != nil {
		declared := func(name string) bool { return slices.Contains(d.names(), name) }
		values, _ := e.home.Overrides(currentData) // the server says what is wrong with the file
		overrides := slices.Sorted(maps.Keys(values))
		note(&report.Drift, "ALTER SYSTEM has overridden %s", slices.DeleteFunc(slices.Clone(overrides), func(name string) bool { return !declared(name) }))
		if len(d.Settings) > 0 {
			note(&report.Objections, "ALTER SYSTEM has set %s on this replica alone: declare it, or reset it", slices.DeleteFunc(overrides, declared))
		}
		note(&report.Objections, "the guard decides %s, which can't be declared", slices.DeleteFunc(d.names(), func(name string) bool {
			return !e.home.Reserved(currentData, name) || slices.Contains(d.Settings, name+"=remote_apply") // the port gives that to each session
		}))
		if text, _ := e.home.ReadFile(rulesFile); d.rules() != "" && string(text) != d.rules() { // one that is missing differs too
			report.Drift = append(report.Drift, server.RulesFile+" has been changed")
		}
	}
	return !e.declaring.report.Swap(report).EqualVT(report)
}
