package screen

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// foreignWord stands for every word that is not in ASCII, since those are spelled otherwise in each character set.
const foreignWord = "\x80"

func isForeign(r rune) bool { return r > unicode.MaxASCII }

// wordsOf yields all of a text's in lower case, within quotes and comments too, and then "". So it misses no name in any dialect.
// It drops the digits with which a word begins, which may be a comment's version.
func wordsOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range strings.FieldsFuncSeq(text, syntax.EndsWord) {
			if strings.ContainsFunc(word, isForeign) {
				word = foreignWord
			}
			if word = strings.TrimLeftFunc(word, unicode.IsDigit); word != "" && !yield(strings.ToLower(word)) {
				return
			}
		}
		yield("")
	}
}

// keyOf returns the word by which a name is looked for.
func keyOf(name string) (first string) {
	for first = range wordsOf(name) {
		break
	}
	return first
}

// keysIn yields those of a statement's keywords and names.
func keysIn(statement syntax.Phrase) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, token := range statement {
			if token.IsName() && !yield(keyOf(token.Text)) {
				return
			}
		}
	}
}

// effect is all that some SQL may do with the settings, on any of its paths.
type effect struct {
	reads, sets settings
	// modes has those of the stored programs that it may run.
	modes modeSet
	// executes says that it may run text which it is given or computes.
	executes bool
	// cascades says that it may update or delete a row whose children follow by themselves.
	cascades bool
	// skips says that it may have SKIP LOCKED or NOWAIT.
	skips   bool
	hazards hazards
	keys    keyUse
}

func (e effect) with(other effect) effect {
	return effect{
		e.reads | other.reads, e.sets | other.sets, e.modes | other.modes,
		e.executes || other.executes, e.cascades || other.cascades, e.skips || other.skips, e.hazards | other.hazards, e.keys.with(other.keys),
	}
}

// amid returns that of a body which runs within another statement.
func (e effect) amid() effect {
	if e.sets&keyChecks != 0 {
		e.sets |= keyChecksAmid
	}
	e.hazards = e.hazards.amid()
	return e
}

// lead has the effect of any statement with some name, and what is added to that if the statement writes, changes rows that are there, or calls.
// Even a read counts, since the server keeps an opened table for other sessions, with the settings that its opener had.
type lead struct {
	named, written, changed, called effect
	// amidOn has the events whose triggers set foreign_key_checks.
	amidOn events
}

// events is a set of the kinds of change to a row.
type events uint8

const (
	inserts events = 1 << iota
	updates
	deletes
	anyEvent = inserts | updates | deletes
)

// eventsOf returns those that a verb may cause.
func eventsOf(word string) events {
	switch word {
	case "insert", "load":
		return inserts
	case "update":
		return updates
	case "delete":
		return deletes
	case "replace":
		return inserts | deletes
	}
	return 0
}

func (l lead) with(other lead) lead {
	return lead{l.named.with(other.named), l.written.with(other.written), l.changed.with(other.changed), l.called.with(other.called), l.amidOn | other.amidOn}
}

// reach says where each name leads, through views, triggers, routines and cascades. It does not change once it is made.
type reach struct {
	leads map[string]lead
	// any is the effect of a statement that could name anything.
	any effect
}

func (all definitions) reach() *reach {
	r := &reach{leads: map[string]lead{}}
	for key, named := range all {
		for _, d := range named {
			if d.kind == server.ForeignKey {
				child := lead{written: effect{keys: d.keyOfChild()}}
				r.leads[key], r.any = r.leads[key].with(child), r.any.with(child.written)
			}
		}
	}
	for grown := true; grown; {
		grown = false
		for key, named := range all {
			for _, d := range named {
				from := key
				if d.joinsTables() {
					from = keyOf(d.alias)
				}
				if l := r.leads[from].with(r.leadOf(d)); l != r.leads[from] {
					r.leads[from], r.any, grown = l, r.any.with(l.named).with(l.written).with(l.called), true
					if r.any.keys = r.any.keys.with(l.changed.keys); l.amidOn != 0 {
						r.any.sets |= keyChecksAmid
					}
				}
			}
		}
	}
	return r
}

func (r *reach) leadOf(d definition) lead {
	body := func(writes bool) effect { return d.own.with(r.effectOf(slices.Values(d.words), writes)) }
	switch d.kind {
	case server.Kept:
		return lead{named: effect{reads: d.own.reads &^ carried}, written: d.own}
	case server.Trigger:
		l := lead{written: body(false)}
		if l.written.hazards = l.written.hazards.amid(); l.written.sets&keyChecks != 0 {
			l.amidOn = cmp.Or(d.event, anyEvent)
		}
		return l
	case server.Cascade:
		// A cascade runs no trigger.
		child := body(true)
		return lead{written: effect{reads: child.reads}, changed: effect{cascades: true, keys: keyUse{searches: child.keys.searches, loose: child.keys.loose}}}
	case server.ForeignKey:
		return lead{changed: effect{keys: keyUse{searches: d.keyOfChild().fills}}}
	case server.View:
		return lead{named: body(false), written: body(true)}
	case server.StoredProcedure:
		return lead{called: body(false).called(r.any.hazards)}
	default:
		return lead{named: body(false).amid()}
	}
}

// effectOf returns that of SQL with some words. Writes says that it counts as a write whatever its verbs are.
func (r *reach) effectOf(words iter.Seq[string], writes bool) effect {
	var found lead
	var calls, shows, selects, status, catalog, skip, locked bool
	var caused events
	if writes {
		caused = anyEvent
	}
	for word := range words {
		switch caused |= eventsOf(word); word {
		case "call":
			calls = true
		case "show":
			shows = true
		case "select", "table":
			selects = true
		case "status":
			status = true
		case "tables", "partitions", "statistics", "sys":
			catalog = true
		case keyChecksVariable:
			found.named.keys.toggles = true
		case "skip":
			skip = true
		case "locked":
			locked = true
		case "nowait":
			skip, locked = true, true
		}
		found = found.with(r.leads[word])
	}
	// For the statistics of tables, the server opens each partitioned one.
	if selects && (catalog || shows && status) {
		found.named.reads |= r.any.reads &^ carried
	}
	if caused != 0 {
		found.named = found.named.with(found.written)
	}
	if caused&found.amidOn != 0 {
		found.named.sets |= keyChecksAmid
	}
	if caused&^inserts != 0 {
		found.named = found.named.with(found.changed)
	}
	if calls {
		found.named = found.named.with(found.called)
	}
	return found.named.with(effect{skips: skip && locked})
}
