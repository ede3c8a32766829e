package screen

import (
	"errors"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
)

// When a statement fails, InnoDB and the binlog each undo it back to a mark of their own. The two marks agree as long as the
// statement's triggers and functions only work on rows and variables. MySQL lets them do three other things:
//
//   - After they create or drop a temporary table, the binlog keeps the failed statement's rows (MYSQL_BIN_LOG::rollback).
//   - After they roll back to a savepoint, InnoDB keeps the rows from before that (trx_rollback_to_savepoint_for_mysql_low).
//   - If they end an XA transaction, the binlog is written in the midst of the statement.
//
// The first two do no harm unless the transaction goes on to commit after the failure. So the port rolls it back, and the screen
// refuses a command whose failure the port might not see. The third is always refused.

// hazards is a set of those things.
type hazards uint8

const (
	// movesMark and endsBranch are harmless in a statement of their own. Amid says that a trigger or a function does them.
	movesMark hazards = 1 << iota
	endsBranch
	movesMarkAmid
	endsBranchAmid
	// handles says that a procedure may go on after one of its statements has been undone, and hidesSpoiled that this statement may
	// have had movesMarkAmid.
	handles
	hidesSpoiled
	refused = endsBranchAmid | hidesSpoiled
)

var (
	errHiddenFailure = errors.New("it may run a procedure that has a handler, and also a trigger or function that uses a savepoint or " +
		"creates or drops a temporary table, so followers could get other rows after an error: take one of those out")
	errBranchAmid = errors.New("it may run a trigger or function that prepares or ends an XA transaction, which the binlog would " +
		"get wrong: do that in a statement of its own, or in a procedure that you call")
)

// hazardsIn takes the words of a body, with those in its strings and comments, so no spelling can hide a hazard.
func hazardsIn(kind server.PartKind, words []string) (found hazards) {
	has := func(wanted ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(wanted, word) })
	}
	if kind == server.View || kind == server.Cascade {
		return 0
	}
	// A trigger or function can roll back only to a savepoint that was set within it, though perhaps by another procedure.
	if has("temporary") && has("create", "drop") || has("savepoint") {
		found |= movesMark
	}
	if has("xa") && has("prepare", "commit", "rollback") {
		found |= endsBranch
	}
	if has("declare") && has("handler") {
		found |= handles
	}
	return found
}

// amid returns those of a body that runs within another statement. Nothing is undone there before a handler runs.
func (h hazards) amid() hazards {
	if h&movesMark != 0 {
		h |= movesMarkAmid
	}
	if h&endsBranch != 0 {
		h |= endsBranchAmid
	}
	return h & (movesMarkAmid | endsBranchAmid)
}

// called returns the effect of a procedure's body, as its caller has it. Text that it computes may have any of the server's hazards.
func (e effect) called(all hazards) effect {
	if e.hazards&handles != 0 && (e.hazards&movesMarkAmid != 0 || e.executes && all&movesMarkAmid != 0) {
		e.hazards |= hidesSpoiled
	}
	e.hazards &^= handles
	return e
}

// refusal says why a statement with them must not run, or is nil.
func (h hazards) refusal() error {
	switch {
	case h&endsBranchAmid != 0:
		return errBranchAmid
	case h&hidesSpoiled != 0:
		return errHiddenFailure
	}
	return nil
}

// FailureSpoilsLog reports whether a command that has just failed may have left its transaction's binlog unlike its rows.
// It goes by the definitions as they are now, since a trigger may have been created while the command waited. It does not wait.
func (s *Session) FailureSpoilsLog(text string) bool {
	if s.follower {
		return false
	}
	reach := s.screen.atlas.reachFor(text)
	if reach == nil {
		return s.screen.atlas.hazards()&movesMarkAmid != 0
	}
	if reach.any.hazards&movesMarkAmid == 0 {
		return false
	}
	e := reach.effectOf(wordsOf(text), false)
	computed := e.executes || strings.HasPrefix(text, Unknown)
	if anyAmong(wordsOf(text), map[string]bool{"execute": true}) {
		e = e.with(reach.effectOf(slices.Values(s.texts.words), true))
		computed = computed || e.executes || s.texts.unknown || s.texts.called
	}
	return computed || e.hazards&movesMarkAmid != 0
}
