package settings

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/engine/kind"
	"cellmend/internal/postgres/server"
)

const (
	// A server is compared with its declaration every compareEvery, and after a change every compareSoon.
	compareEvery, compareSoon = time.Second, 100 * time.Millisecond
	// settlingLooks is how many comparisons after a change ask the server too, since a reload is only a signal.
	settlingLooks = 3

	// declaredQuery gives the settings that wait for a restart, the cluster's locale, and the errors in the files.
	// A setting that waits for a restart is no error. One that was taken out of the files is named only in the error's text.
	// The server does not know that its archive_library, which is pinned for each run, waits for one too.
	declaredQuery = server.Briefly + `select
		(select string_agg(name, ' ' order by name) from pg_settings where pending_restart or name = 'archive_library' and setting <>
			coalesce((select f.setting from pg_file_settings f where lower(f.name) = 'archive_library' order by seqno desc limit 1), '')),
		` + server.LocaleColumn + `,
		(select string_agg(concat(name, ': ', error), '; ' order by name) from pg_file_settings f
			where error is not null and not exists (select from pg_settings s
				where s.pending_restart and coalesce(f.name, split_part(f.error, '"', 2)) = s.name))`
)

// serverFacts is what only a running server can say of how it stands to one revision of the declaration.
type serverFacts struct {
	process       *server.Process
	revision      uint64
	looks         int
	awaitsRestart []string
	objections    []string
	// unlogged describes a table that is left from the consent which the declaration withdraws.
	unlogged string
}

func (f serverFacts) settled() bool { return f.looks >= settlingLooks }

// watchDrift reports what differs from the declaration. It changes nothing: that takes a repair, under the replica's lock.
func (k *Keeper) watchDrift(ctx context.Context) {
	var facts serverFacts
	rounds := k.home.Lull.Rounds(server.DriftLoop, server.SettingsChanged)
	for rest, settled := compareSoon, false; rounds.Rest(ctx, rest, settled); {
		d := k.declaration.Load()
		if rest, settled = compareEvery, true; d.Revision == 0 {
			continue
		}
		now := k.opts.Replica.Snapshot()
		declaredAgain := facts.settled() && !k.Declared().GetChecked()
		if facts.process != now.Process || facts.revision != d.Revision || declaredAgain {
			facts = serverFacts{process: now.Process, revision: d.Revision}
		}
		if now.Up && !facts.settled() {
			rest = compareSoon
			k.askServer(ctx, d, &facts)
		} else if now.Up && facts.unlogged != "" {
			k.askServer(ctx, d, &facts) // the operator may have dropped the table
		}
		if k.compare(ctx, d, facts) {
			k.opts.Replica.Changed()
		}
		settled = facts.settled() && facts.unlogged == "" && len(k.Declared().GetDrift()) == 0
	}
}

// askServer changes nothing if the server does not answer, which is for the probe to judge.
func (k *Keeper) askServer(ctx context.Context, d *declaration, facts *serverFacts) {
	row, err := k.opts.Session.Row(ctx, declaredQuery)
	var table string
	if err == nil && d.Withdraws {
		table, err = k.opts.Unlogged.Find(ctx)
	}
	if err != nil {
		return
	}
	facts.looks, facts.unlogged, facts.objections = facts.looks+1, table, d.conflicts(table, row[1])
	object := func(format string, args ...any) {
		facts.objections = append(facts.objections, fmt.Sprintf(format, args...))
	}
	if row[2] != "" {
		object("the server refuses %s", row[2])
	}
	if refusal := k.home.TryAsClient(ctx, d.Settings); refusal != nil {
		object("no client can log in: %s", refusal.Message)
	}
	for _, raised := range facts.process.Raised {
		if d.asksLessThan(raised) {
			object("the server needs at least %s", raised)
		}
	}
	if wrong := k.opts.Rules.Objection(ctx); wrong != nil && d.rules() != "" {
		object("%v", wrong)
	}
	// No restart takes up a file's value for a fixed setting, and each raises a limit again that is not declared.
	facts.awaitsRestart = slices.DeleteFunc(strings.Fields(row[0]), func(name string) bool {
		return k.home.Reserved(k.opts.Data, name) || raises(facts.process, name) && !d.declares(name)
	})
}

// raises reports whether a server was started with more of a setting than its files give.
func raises(process *server.Process, name string) bool {
	return slices.ContainsFunc(process.Raised, func(raised string) bool { return strings.HasPrefix(raised, name+"=") })
}

// asksLessThan reports whether it declares a lower value than a name=value. Any other level, as opposed to a number, counts as lower.
func (d *declaration) asksLessThan(raised string) bool {
	name, floor, _ := strings.Cut(raised, "=")
	i := slices.Index(d.names(), name)
	if i < 0 || d.Settings[i] == raised {
		return false
	}
	_, value, _ := strings.Cut(d.Settings[i], "=")
	var asked, needed int
	_, notNumbers := fmt.Sscan(value+" "+floor, &asked, &needed)
	return notNumbers != nil || asked < needed
}

// compare makes a new report, and says whether that differs from the last.
func (k *Keeper) compare(ctx context.Context, d *declaration, facts serverFacts) bool {
	k.writing.Lock()
	defer k.writing.Unlock()
	if d != k.declaration.Load() {
		return false
	}
	if err := k.reload(ctx); err != nil {
		k.opts.Log.Warn("the server could not be told of its new settings", "error", err)
	}
	report := &api.Declared{
		Revision: d.Revision, Checked: facts.settled(), AwaitsRestart: facts.awaitsRestart, Objections: slices.Clone(facts.objections),
		ReliedOn: k.opts.Unlogged.UsesConsent(),
	}
	if k.failure != nil {
		report.Drift = append(report.Drift, k.failure.Error())
	}
	if facts.process != nil {
		k.compareFiles(d, report)
	}
	return !k.report.Swap(report).EqualVT(report)
}

// compareFiles adds to a report what the server's files show. The caller holds writing.
func (k *Keeper) compareFiles(d *declaration, report *api.Declared) {
	overridden := slices.DeleteFunc(k.overridden(), func(name string) bool { return !d.declares(name) })
	report.Drift = append(report.Drift, naming("ALTER SYSTEM has overridden %s", overridden)...)
	report.Objections = slices.Concat(report.Objections, k.undeclared(d), k.reserved(d))
	if err := CheckCommitWait(d.Settings); err != nil {
		report.Objections = append(report.Objections, err.Error())
	}
	if text, _ := k.home.ReadFile(k.rulesFile()); d.rules() != "" && string(text) != d.rules() { // one that is missing differs too
		report.Drift = append(report.Drift, server.RulesFile+" has been changed")
	}
}

// naming returns one sentence about some settings, or none if there are none.
func naming(format string, names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return []string{strings.ToValidUTF8(fmt.Sprintf(format, strings.Join(names, ", ")), "?")}
}

// overridden names the settings that ALTER SYSTEM has given.
func (k *Keeper) overridden() []string {
	values, _ := k.home.Overrides(k.opts.Data) // the server says what is wrong with the file
	return slices.Sorted(maps.Keys(values))
}

// undeclared objects to what ALTER SYSTEM has set beside a declaration.
func (k *Keeper) undeclared(d *declaration) []string {
	// A group that only gives a consent of cellmend's own has not taken its server's settings into the fleet file.
	if !slices.ContainsFunc(d.names(), func(name string) bool { return !strings.HasPrefix(name, "cellmend.") }) {
		return nil
	}
	return naming("ALTER SYSTEM has set %s on this replica alone: declare it, or reset it", slices.DeleteFunc(k.overridden(), d.declares))
}

// reserved objects to the declared settings that are the guard's.
func (k *Keeper) reserved(d *declaration) []string {
	return naming("the guard decides %s, which can't be declared", slices.DeleteFunc(d.names(), func(name string) bool {
		// The port gives remote_apply to each session, though the server's own value is fixed.
		return !k.home.Reserved(k.opts.Data, name) || slices.Contains(d.Settings, name+"=remote_apply")
	}))
}

// conflicts objects to what the data rules out, given a table that needs the consent which is being withdrawn, if any, and the locale.
func (d *declaration) conflicts(unloggedTable, locale string) (objections []string) {
	if unloggedTable != "" {
		objections = append(objections, fmt.Sprintf("%s needs %s to list unlogged: make such tables logged, or drop them, before you take that out",
			unloggedTable, server.ExpendableSetting))
	}
	spelt := func(locale string) string { return strings.ReplaceAll(strings.ToLower(locale), "-", "") }
	if d.Locale != "" && spelt(locale) != spelt(d.Locale) {
		objections = append(objections, fmt.Sprintf(kind.OtherLocale+"%s, not %s, and can't be changed", locale, d.Locale))
	}
	return objections
}
