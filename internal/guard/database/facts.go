package database

import (
	"cmp"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/engine"
)

// Facts is the part of an engine's state that the guard reacts to. It leaves out what moves with every write.
type Facts struct {
	flags
	Settings      *api.Settings
	conditions    []engine.Condition
	alerts, slots []string
}

// flags are the facts that compare with ==, so that a new one can't be left out of the comparison.
type flags struct {
	Disk                                                                 api.Disk
	opened                                                               uint64
	version                                                              string
	hasClientData, backlogged, starting, wantsCopy, founder, restartable bool
}

// FactsOf picks the facts out of a state.
func FactsOf(state engine.State) Facts {
	return Facts{
		flags{state.Disk, state.Opened, state.Version, state.HasClientData, state.Backlogged, state.Applied == 0, state.WantsCopy, state.Founder, state.Restartable},
		state.Settings, state.Conditions, state.Alerts, state.Slots,
	}
}

// Equal reports whether the guard has nothing to react to.
func (f Facts) Equal(other Facts) bool {
	sameWords := slices.Equal(f.conditions, other.conditions) && slices.Equal(f.alerts, other.alerts) && slices.Equal(f.slots, other.slots)
	return sameWords && f.flags == other.flags && f.Settings.EqualVT(other.Settings)
}

// maxQuote bounds the words of an engine that travel in statuses and batches.
const maxQuote = 1000

func (f Facts) first(test func(engine.Reason) bool) string {
	words := engine.First(f.conditions, test)
	return strings.ToValidUTF8(words[:min(len(words), maxQuote)], "?")
}

// Why is the message of the condition for a reason, or "".
func (f Facts) Why(reason engine.Reason) string {
	return f.first(func(r engine.Reason) bool { return r == reason })
}

// Blocking says why the replica lacks any of some abilities, or returns "" if it has them all.
func (f Facts) Blocking(abilities engine.Ability) string {
	return f.first(func(r engine.Reason) bool { return r.Blocks()&abilities != 0 })
}

// KeptOut says why the primary of a term is of no use to a new client, or returns "".
func (f Facts) KeptOut(term uint64) string {
	if why := cmp.Or(f.Why(engine.ShutOut), f.Why(engine.OutOfRoom)); why != "" || f.opened == term {
		return why
	}
	return "it has just been promoted, and has yet to show that a client's write commits"
}

// Describe fills in a status. Agents know a condition by the field that it is in, and that goes
// by what it blocks, so they honour a new reason with no change of their own.
func (f Facts) Describe(status *api.Status) {
	gravest := func(ability, graver engine.Ability) string {
		return f.first(func(r engine.Reason) bool { return r.Blocks()&ability != 0 && r.Blocks()&graver == 0 })
	}
	status.Unready = f.Blocking(engine.Acknowledge)
	status.NeedsReseed = status.GetNeedsReseed() || f.wantsCopy
	status.Damage = gravest(engine.Copy, engine.Acknowledge)
	status.Misordered = gravest(engine.Lead, engine.Acknowledge|engine.Copy)
	status.Unusable = f.first(func(r engine.Reason) bool { return r.Blocks()&engine.Serve != 0 && r != engine.Stopped })
	status.DatabaseError = cmp.Or(f.Why(engine.Stopped), f.Why(engine.SettingsRejected))
	status.ShutOut, status.HostUnfit = f.Why(engine.ShutOut), f.Why(engine.HostUnfit)
	status.FillingDisk, status.OutOfRoom = f.Why(engine.FillingDisk), f.Why(engine.OutOfRoom)
	status.HasClientData, status.Starting, status.Backlogged = f.hasClientData, f.starting, status.GetBacklogged() || f.backlogged
	status.DatabaseVersion, status.ClientsWait = f.version, f.Why(engine.ClientsWait)
	status.Founder, status.Restartable = f.founder, f.restartable
	status.Settings, status.Alerts, status.Slots = f.Settings, f.alerts, f.slots
}
