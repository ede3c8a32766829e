package screen

import (
	"context"
	"hash/fnv"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// The binlog has no rows for a cascade, so a follower searches for a changed parent's children again, in the order of the commits. It finds
// the same ones only if none was written between the primary's search and its commit. InnoDB sees to that by having the child's writer
// lock the parent. A writer with foreign_key_checks off takes no such lock, and one whose key is not unique may lock another parent.
// So the port keeps such a write apart from every open transaction that may have searched its table. Once the child has been written,
// its own lock makes any later search wait.

const keyChecksVariable = "foreign_key_checks"

// children is a set of tables that have foreign keys. Several share each bit, which can only cause a needless wait.
type children uint64

// keyUse is what some SQL may do with foreign keys.
type keyUse struct {
	// searches has the tables in which it may look for the children of a row that it changes, and fills those that it may write.
	searches, fills children
	// loose has those among the latter in which a child may have several parents.
	loose children
	// toggles says that it may set foreign_key_checks.
	toggles bool
}

func (u keyUse) with(other keyUse) keyUse {
	return keyUse{u.searches | other.searches, u.fills | other.fills, u.loose | other.loose, u.toggles || other.toggles}
}

// keyOfChild returns the use that a write to a foreign key's own table makes of it.
func (d definition) keyOfChild() (u keyUse) {
	hash := fnv.New32a()
	hash.Write([]byte(keyOf(d.name)))
	if u.fills = 1 << (hash.Sum32() % 64); d.loose {
		u.loose = u.fills
	}
	return u
}

// checking is what is known of a session's foreign_key_checks.
type checking uint8

const (
	eitherWay checking = iota
	checksOn
	checksOff
)

// needs returns what a command must hold in a session that has been checking in some way.
func (u keyUse) needs(before checking) keyNeed {
	switch {
	case u.toggles || before == eitherWay:
		return keyNeed{u.searches, u.fills | u.loose}
	case before == checksOff:
		return keyNeed{fills: u.fills}
	}
	return keyNeed{u.searches, u.loose}
}

// keying is a session's part in this.
type keying struct {
	checking checking
	// held is what it has of the keyLocks.
	held keyNeed
	// writing says that they list its present command.
	writing bool
	// compound says that it may have run a procedure since it began to search.
	compound bool
	// locked says that it is sure to be under LOCK TABLES, as a dump is. It then needs nothing, since the server lets it write only
	// tables that nobody else can search. Others may hold their keys while they wait there for it.
	locked bool
}

// isSole reports whether a command is one statement, which begins with one of some verbs.
func isSole(text string, verbs ...string) bool {
	first, ended := true, false
	for token := range (syntax.Dialect{}).Tokens(text) {
		switch {
		case first && !token.Is(verbs...), ended && !token.Is(";"):
			return false
		case first && !strings.Contains(text, ";"):
			return true
		}
		first, ended = false, token.Is(";")
	}
	return !first
}

// keepsTablesLocked reports whether a command leaves LOCK TABLES in force. The unread end of a long one may not.
func keepsTablesLocked(text string) bool {
	return isSole(text, "insert", "replace", "update", "delete", "load", "select", "show", "set", "alter", "commit")
}

// takeKeysAtOnce is for a command that is not walked. It returns false if that would have to wait, or to ask the server.
func (s *Session) takeKeysAtOnce(text string, reach *reach) bool {
	if s.follower || reach.any.keys.fills == 0 {
		s.keying.checking = eitherWay
		return true
	}
	use := reach.effectOf(wordsOf(text), false).keys
	if use != (keyUse{}) && isSole(text, "select") {
		// Its UPDATE can only be that of a lock. What its functions write comes with their names.
		use = reach.effectOf(slices.Values(slices.DeleteFunc(slices.Collect(wordsOf(text)), func(word string) bool { return word == "update" })), false).keys
	}
	if use == (keyUse{}) || s.keying.locked && !use.toggles {
		return true
	}
	return !use.toggles && s.keying.checking != eitherWay && s.tryKeys(use.needs(s.keying.checking), false).granted
}

// foreseeKeys works out what the command may do with foreign keys.
func (w *walk) foreseeKeys(text string, reach *reach) {
	w.keys.toggles = anyAmong(wordsOf(text), map[string]bool{keyChecksVariable: true})
	defined := false
	// Computed text may set the variable either way, which counts at least for the writes that can be seen. The unread end of a long
	// command is not taken to, since bulk loads would then have to take turns.
	w.mayToggle = !strings.HasPrefix(text, Unknown) &&
		slices.ContainsFunc(w.statements, func(statement syntax.Phrase) bool { return statement.At(0).Is(Unknown) })
	for _, statement := range w.statements {
		verb := statement.At(0)
		b, _ := buildOf(statement)
		e := reach.effectOf(keysIn(writesIn(statement)), b.query != nil)
		if w.mayToggle {
			e.keys.loose |= e.keys.fills
		}
		hidden := e.executes || verb.Is(Unknown) || verb.Is("execute") && (w.texts.unknown || w.texts.called)
		if hidden || verb.Is("execute") {
			e, w.computes = e.with(w.texts.effect(reach)), true
		}
		if hidden {
			e.keys = e.keys.with(keyUse{searches: reach.any.keys.searches, fills: reach.any.keys.fills, loose: reach.any.keys.loose})
		}
		// The reach lacks a key that this very command adds.
		if defined && writesIn(statement).Has("insert", "replace", "load", "update", "call", "execute") {
			e.keys.fills = ^children(0)
		}
		defined = defined || statement.Has("references")
		w.keys, w.keying.compound = w.keys.with(e.keys), w.keying.compound || verb.Is("call", "execute", Unknown)
	}
}

// awaitKeys returns once the command may run beside all others. Like a wait for a row, it lasts for innodb_lock_wait_timeout at the most.
func (w *walk) awaitKeys() error {
	if w.keys.toggles || w.computes {
		defer func() { w.keying.checking = eitherWay }()
	}
	if w.follower || w.keying.locked || w.keys.searches|w.keys.fills == 0 {
		return nil
	}
	if w.keying.checking == eitherWay && !w.keys.toggles {
		value, err := w.variable(keyChecksVariable)
		if err != nil {
			return err
		}
		if w.keying.checking = checksOff; server.Canonical(value) == "1" {
			w.keying.checking = checksOn
		}
	}
	need := w.keys.needs(w.keying.checking)
	if w.mayToggle {
		need.searches = w.keys.searches
	}
	if w.tryKeys(need, false).granted {
		return nil
	}
	value, err := w.variable("innodb_lock_wait_timeout")
	if err != nil {
		return err
	}
	seconds, _ := strconv.Atoi(value) // The server shows a number.
	return w.queueForKeys(w.ctx, need, time.Duration(seconds)*time.Second)
}

// variable asks the server for one of the session's.
func (w *walk) variable(name string) (string, error) {
	client, err := askApart(w.ctx, w.screen, nil, func(ctx context.Context) (server.Client, error) {
		return w.screen.forCheck.Variables(ctx, w.id, []string{name})
	})
	if err != nil {
		return "", unchecked(err)
	}
	return client.Own[name], nil
}

// Outcome is what a whole answer has shown.
type Outcome struct {
	// Ran is the SQL that has run, if any.
	Ran string
	// InTransaction is what the server has last said, and Failed says that an error has come since.
	InTransaction, Failed bool
	// Several says that the answer had more than one result.
	Several bool
}

// NoteOutcome is told of each.
func (s *Session) NoteOutcome(o Outcome) {
	s.endWriting(true)
	// A COMMIT that chains begins a transaction, which frees the tables. So may an ALTER TABLE that fails.
	frees := o.Several || o.InTransaction && isSole(o.Ran, "commit") || o.Failed && isSole(o.Ran, "alter", "lock")
	s.keying.locked = (s.keying.locked || isSole(o.Ran, "lock")) && !frees
	inTransaction := o.InTransaction
	if o.Failed {
		// A failed statement leaves nothing in a transaction that it has begun, unless it ran a procedure.
		inTransaction = inTransaction || s.keying.compound
	} else if inTransaction && s.keying.held.searches != 0 {
		inTransaction = !isSole(o.Ran, "commit", "begin", "start")
	}
	if !inTransaction {
		s.endSearching()
		s.keying.compound = false
	}
}
