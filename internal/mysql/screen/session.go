package screen

import (
	"context"
	"errors"
	"maps"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// Session screens one client's commands before the server gets them.
type Session struct {
	screen *Screen
	// id is its server's for it.
	id       uint32
	follower bool
	// hasTurn, skipping and staked say that its present command has the Screen's turn, its rowLocks, and one of its stakes.
	hasTurn, skipping, staked bool
	// standing is changed only by the session's own methods, which may therefore read it with no lock.
	standing *standing
	// wrote says that its transaction may have written before its present command, and writes that this command may.
	wrote, writes bool
	// texts sums up all that it has given to PREPARE.
	texts preparedTexts
	// temporary has the names of its temporary tables, and prepared the texts that PREPARE has named and that concern the screen.
	temporary map[string]bool
	prepared  map[string]Prepared
	// branches are what its present command may prepare.
	branches []binlog.XID
	// fragile says that its present command must not be killed.
	fragile bool
	keying  keying
}

// NewSession returns one for a client that has just logged in.
func (s *Screen) NewSession(id uint32, follower bool) *Session {
	st := new(standing)
	s.locked(func() {
		if s.standings == nil {
			s.standings, s.departed = map[uint32]*standing{}, map[uint32]*standing{}
		}
		s.standings[id] = st
	})
	return &Session{screen: s, id: id, follower: follower, standing: st, temporary: map[string]bool{}, prepared: map[string]Prepared{}}
}

// Close is called once the client has left.
func (s *Session) Close() {
	s.endTurn()
	s.endSkipping()
	s.endStake()
	s.endFilling()
	s.endWriting(false)
	s.endSearching()
	s.screen.locked(func() {
		delete(s.screen.foreseen, s.id)
		delete(s.screen.spelledOut, s.id)
		if delete(s.screen.standings, s.id); s.standing.doubted|s.standing.unsettled|s.standing.vouched != 0 {
			keep(s.screen.departed, s.id, s.standing)
		}
	})
}

// Reset forgets what the client has done, as its server does when the connection is reset.
func (s *Session) Reset() {
	s.Close()
	*s = *s.screen.NewSession(s.id, s.follower)
}

// Begin is told of each command with SQL, once the server has answered all before it. It reports whether the command must be judged,
// and does not wait.
func (s *Session) Begin(text string, mayBeInTransaction bool) bool {
	next := standing{client: s.standing.client}
	if mayBeInTransaction {
		next = *s.standing
	}
	if next != *s.standing {
		s.screen.locked(func() { *s.standing = next })
	}
	s.beginWriting(text)
	reach := s.screen.atlas.reachFor(text)
	s.wrote, s.writes = mayBeInTransaction && (s.wrote || s.writes), mayWrite(text, reach)
	s.fragile = !allPlain(text)
	s.keying.locked = s.keying.locked && keepsTablesLocked(text)
	if reach == nil || mustBeWalked(text) || mentionsSetting(text) || mentionsSkipping(text) {
		return true
	}
	mayMatter := reach.any.reads|reach.any.sets&^keyChecks != 0 || reach.any.skips || reach.any.hazards&refused != 0
	return mayMatter && s.matters(reach.effectOf(wordsOf(text), false)) != effect{} || !s.takeKeysAtOnce(text, reach)
}

// mayWrite is false only for one plain statement that calls no stored function. The reach is nil if it is not known.
func mayWrite(text string, reach *reach) bool {
	var verb syntax.Token
	for verb = range (syntax.Dialect{}).Tokens(text) {
		break
	}
	switch {
	case strings.Contains(strings.TrimRight(text, "; \r\n"), ";"):
		return true
	case verb.Is("set", "select", "show"):
		return reach == nil || reach.any.modes != 0 && reach.effectOf(wordsOf(text), false).modes != 0
	}
	return !verb.Is("begin", "start", "xa", "savepoint", "use")
}

// mustBeWalked reports whether a text may have DDL, or another statement that the screen follows.
func mustBeWalked(text string) bool {
	var verb syntax.Token
	several := strings.Contains(text, ";")
	for token := range (syntax.Dialect{}).Tokens(text) {
		switch first := verb == (syntax.Token{}); {
		case token.Is(";"):
			verb = syntax.Token{}
		case token.Kind == syntax.Unclosed, verb.Is("set") && token.IsName() && (settingNamed(token.Lower()) != 0 || token.Is("password", "role")):
			return true
		case !first:
		case token.Is("alter", "create", "drop", "truncate", "optimize", "repair", "prepare", "execute", "call", "xa", "analyze", Unknown),
			token.Is("grant", "revoke", "rename", "kill"):
			return true
		case !several && !token.Is("set"):
			return false
		default:
			verb = token
		}
	}
	return false
}

// Judge says why the server must not get a command. It may wait for the server.
func (s *Session) Judge(ctx context.Context, command Prepared) error {
	// Most commands need no question to the server, so the default dialect is assumed until one has shown another.
	temporary, prepared := maps.Clone(s.temporary), maps.Clone(s.prepared)
	w := newWalk(ctx, s, nil)
	err := w.command(command)
	if errors.Is(err, errOtherDialect) {
		s.temporary, s.prepared = temporary, maps.Clone(prepared)
		err = newWalk(ctx, s, w.asked).command(command)
	}
	if err != nil {
		// The server gets none of the command, so it keeps what it had prepared.
		s.prepared = prepared
		s.Answered()
	}
	return err
}
