package guard

import (
	"cmp"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/engine"
)

// facts is the part of an engine's state that the guard reacts to. It leaves out what moves with every write.
type facts struct {
	flags
	settings      *api.Settings
	conditions    []engine.Condition
	alerts, slots []string
}

// flags are the facts that compare with ==, so that a new one can't be left out of the comparison.
type flags struct {
	disk                                api.Disk
	hasClientData, backlogged, starting bool
}

func factsOf(state engine.State) facts {
	return facts{flags{state.Disk, state.HasClientData, state.Backlogged, state.Applied == 0}, state.Settings, state.Conditions, state.Alerts, state.Slots}
}

func (f facts) equal(other facts) bool {
	sameWords := slices.Equal(f.conditions, other.conditions) && slices.Equal(f.alerts, other.alerts) && slices.Equal(f.slots, other.slots)
	return sameWords && f.flags == other.flags && f.settings.EqualVT(other.settings)
}

// maxQuote bounds the words of an engine that travel in statuses and batches.
const maxQuote = 1000

func (f facts) first(test func(engine.Reason) bool) string {
	words := engine.First(f.conditions, test)
	return strings.ToValidUTF8(words[:min(len(words), maxQuote)], "?")
}

// why is the message of the condition for a reason, or "".
func (f facts) why(reason engine.Reason) string {
	return f.first(func(r engine.Reason) bool { return r == reason })
}

// blocking says why the replica lacks any of some abilities, or returns "" if it has them all.
func (f facts) blocking(abilities engine.Ability) string {
	return f.first(func(r engine.Reason) bool { return r.Blocks()&abilities != 0 })
}

// describe fills in a status. Agents know a condition by the field that it is in, and that goes
// by what it blocks, so they honour a new reason with no change of their own.
func (f facts) describe(status *api.Status) {
	gravest := func(ability, graver engine.Ability) string {
		return f.first(func(r engine.Reason) bool { return r.Blocks()&ability != 0 && r.Blocks()&graver == 0 })
	}
	status.Unready = f.blocking(engine.Acknowledge)
	status.Damage = gravest(engine.Copy, engine.Acknowledge)
	status.Misordered = gravest(engine.Lead, engine.Acknowledge|engine.Copy)
	status.Unusable = f.first(func(r engine.Reason) bool { return r.Blocks()&engine.Serve != 0 && r != engine.Stopped })
	status.DatabaseError = cmp.Or(f.why(engine.Stopped), f.why(engine.SettingsRejected))
	status.ShutOut = f.why(engine.ShutOut)
	status.HasClientData, status.Starting, status.Backlogged = f.hasClientData, f.starting, status.GetBacklogged() || f.backlogged
	status.Settings, status.Alerts, status.Slots = f.settings, f.alerts, f.slots
}
