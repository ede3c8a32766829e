package screen

import (
	"time"

	"cellmend/internal/mysql/syntax"
)

// turnPatience is how long a command waits for the turn. One that keeps it longer, such as a large ALTER TABLE, must hold up no GRANT.
const turnPatience = 2 * time.Second

// takeTurn keeps commands on accounts apart from those for which Check may have to ask about a table, since it could not ask beside one.
func (w *walk) takeTurn() {
	if w.hasTurn || w.awaitedTurn || w.follower {
		return
	}
	w.awaitedTurn = true
	select {
	case w.screen.turn <- struct{}{}:
		w.hasTurn = true
	case <-time.After(turnPatience):
	case <-w.ctx.Done():
	}
}

func (s *Session) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		<-s.screen.turn
	}
}

func changesAccounts(statement syntax.Phrase) bool {
	verb, object := statement.At(0), statement.At(1)
	return verb.Is("grant", "revoke") || verb.Is("create", "alter", "drop", "rename") && object.Is("user", "role")
}
