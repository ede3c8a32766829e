package screen

import (
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// A command may wait in the server for the DDL that adds a foreign key or renames its tables, and then search for children of which the
// screen knew nothing when it passed that. So the searches of each running command are worked out again when the DDL is logged.
// One that begins later finds the key in the atlas.

// beginWriting lists a command that may change rows. It must be called before the atlas is read.
func (s *Session) beginWriting(text string) {
	if s.follower || isSole(text, "create", "alter", "drop", "lock") {
		return
	}
	l := &s.screen.keyLocks
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prepare()
	l.writing[s.id], s.keying.writing = text, true
}

// endWriting leaves the session with the searches that were counted against its command meanwhile, if the server has run that.
func (s *Session) endWriting(ran bool) {
	if !s.keying.writing {
		return
	}
	l, held := &s.screen.keyLocks, &s.keying.held
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.writing, s.id)
	switch s.keying.writing = false; {
	case ran:
		held.searches = l.searching[s.id]
	case held.searches == 0:
		delete(l.searching, s.id)
	default:
		l.searching[s.id] = held.searches
	}
}

// noteNewKey takes a reach that has the key. After a rename, any name may lead to any key.
func (l *keyLocks) noteNewKey(reach *reach, renamed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, text := range l.writing {
		e := reach.effectOf(wordsOf(text), false)
		if e.executes || strings.HasPrefix(text, Unknown) || anyAmong(wordsOf(text), map[string]bool{"execute": true}) {
			e = reach.any
		}
		if renamed && reach.any.keys.searches != 0 {
			e.keys.searches = ^children(0)
		}
		if e.keys.searches != 0 {
			l.searching[id] |= e.keys.searches
		}
	}
}

// parentsIn returns the tables that a statement's foreign keys refer to.
func parentsIn(statement syntax.Phrase) (parents []string) {
	for i, token := range statement {
		if token.Is("references") {
			parent, _ := tableAt(statement[i+1:])
			parents = append(parents, parent.Name)
		}
	}
	return parents
}

// foreseeKeysOf returns the foreign keys that a statement may give a table. If one cascades, each is taken to.
func (b build) foreseeKeysOf(child string) (added []definition) {
	kinds := []server.PartKind{server.ForeignKey}
	for i, token := range b.definition {
		if token.Is("delete", "update") && b.definition.At(i+1).Is("cascade", "set") {
			kinds = []server.PartKind{server.ForeignKey, server.Cascade}
		}
	}
	for _, parent := range parentsIn(b.definition) {
		for _, kind := range kinds {
			part := server.Part{Kind: kind, Name: parent}
			part.Owner.Name = child
			added = append(added, bodyOf(part))
		}
	}
	return added
}
