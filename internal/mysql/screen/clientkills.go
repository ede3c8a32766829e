package screen

import (
	"context"
	"errors"
	"strconv"
	"time"

	"cellmend/internal/mysql/syntax"
)

// A client's KILL must not meet a statement on accounts or routines, for the reasons that MayBeKilled gives. So whichever of the two
// comes second waits at the port until the first has been answered. So it is with a GRANT on a routine and a DROP that may remove it.

// killPatience is how long it waits before it is refused.
const killPatience = 5 * time.Second

var (
	errUnkillable = errors.New("the session is running a statement on accounts or routines, and a KILL could leave it half done on this " +
		"server alone: wait for it, or kill the session whose lock it waits for")
	errBeingKilled = errors.New("a command that may KILL this session is still running, and could leave this statement half done: try again")
)

// stake is what a command has to do with those.
type stake struct {
	// delicate says that it may change accounts, or the grants on a routine.
	delicate bool
	// kills says that it may kill the session with the id target, or any if that is 0.
	kills  bool
	target uint32
	// grants says that it may grant a right on a routine, and drops that it may drop one.
	grants, drops bool
	// answered is closed once the command has been.
	answered chan struct{}
}

func (k stake) threatens(id uint32, other stake) bool {
	return k.kills && other.delicate && (k.target == 0 || k.target == id)
}

// note is given each statement that the command may run.
func (k *stake) note(statement syntax.Phrase) {
	verb, rest := statement.At(0), statement.From(1)
	if verb.Is("kill") {
		var id uint64
		if rest = rest.Skip("query", "connection"); len(rest) == 1 && rest[0].Kind == syntax.Word {
			id, _ = strconv.ParseUint(rest[0].Text, 10, 32) // Anything but a number gives 0.
		}
		if k.kills && uint32(id) != k.target {
			id = 0
		}
		k.kills, k.target = true, uint32(id)
	}
	_, grants := grantedRoutine(statement)
	k.grants, k.drops = k.grants || grants, k.drops || verb.Is("drop") && rest.At(0).Is("procedure", "function", "database", "schema")
	head, _, _ := statement.Cut("(")
	k.delicate = k.delicate || changesAccounts(statement) || verb.Is("set") && rest.At(0).Is("password", "default") ||
		(definesProgram(statement) || verb.Is("drop")) && head.Has("procedure", "function")
}

// awaitStake returns once no other session's command is at odds with this one. None that is begins until this has been answered.
func (s *Session) awaitStake(ctx context.Context, own stake) error {
	if s.follower || !own.kills && !own.delicate && !own.drops {
		return nil
	}
	s.endStake()
	own.answered = make(chan struct{})
	for overdue := time.After(killPatience); ; {
		var first <-chan struct{}
		var refusal error
		s.screen.locked(func() {
			for id, other := range s.screen.stakes {
				switch {
				case own.threatens(id, other):
					first, refusal = other.answered, errUnkillable
				case other.threatens(s.id, own):
					first, refusal = other.answered, errBeingKilled
				case own.grants && other.drops, own.drops && other.grants:
					first, refusal = other.answered, errGrantBesideDrop
				}
			}
			if first == nil {
				s.screen.stakes[s.id], s.staked = own, true
			}
		})
		if first == nil {
			return nil
		}
		select {
		case <-first:
		case <-overdue:
			return refusal
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Session) endStake() {
	if s.staked {
		s.staked = false
		s.screen.locked(func() {
			close(s.screen.stakes[s.id].answered)
			delete(s.screen.stakes, s.id)
		})
	}
}
