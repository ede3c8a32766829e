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
	hasTurn  bool
	// changed has those variables of readBy that it has ever set.
	changed []string
	// temporary has the names of its temporary tables, and prepared the texts that PREPARE has named and that concern the screen.
	temporary map[string]bool
	prepared  map[string]string
	// zoneUnsure says that it has set a time zone which only the server knows. Branches are what its present command may prepare.
	zoneUnsure bool
	branches   []binlog.XID
	// These say that the present command sets a zone, and that a transaction was open before it.
	zoneSet, inTransaction bool
}

// NewSession returns one for a client that has just logged in.
func (s *Screen) NewSession(id uint32, follower bool) *Session {
	return &Session{screen: s, id: id, follower: follower, temporary: map[string]bool{}, prepared: map[string]string{}}
}

// Close is called once the client has left.
func (s *Session) Close() {
	s.endTurn()
	s.screen.locked(func() {
		delete(s.screen.foreseen, s.id)
		delete(s.screen.spelledOut, s.id)
		delete(s.screen.zones, s.id)
	})
}

// Reset forgets what the client has done, as its server does when the connection is reset.
func (s *Session) Reset() {
	s.Close()
	*s = *s.screen.NewSession(s.id, s.follower)
}

// Concerns reports whether a command must be judged. It does not wait.
func (s *Session) Concerns(text string) bool {
	if len(s.changed) > 0 || s.zoneUnsure {
		return true
	}
	var verb syntax.Token
	several := strings.Contains(text, ";")
	for token := range (syntax.Dialect{}).Tokens(text) {
		switch first := verb == (syntax.Token{}); {
		case token.Is(";"):
			verb = syntax.Token{}
		case token.Kind == syntax.Unclosed, verb.Is("set") && token.IsName() && (readBy()[token.Lower()] != "" || token.Lower() == zoneVariable):
			return true
		case !first:
		case token.Is("alter", "create", "drop", "truncate", "optimize", "repair", "prepare", "execute", "call", "xa", "analyze", unknown),
			token.Is("grant", "revoke", "rename"):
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
func (s *Session) Judge(ctx context.Context, text string, inTransaction bool) error {
	s.inTransaction = inTransaction
	// Most commands need no question to the server, so the default dialect is assumed until one has shown another.
	temporary := maps.Clone(s.temporary)
	w := newWalk(ctx, s, nil)
	err := w.command(text)
	if errors.Is(err, errOtherDialect) {
		s.temporary = temporary
		err = newWalk(ctx, s, w.asked).command(text)
	}
	if err != nil {
		s.Answered(false)
	}
	return err
}
