package drill

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
)

// action is a row of the table of what a step can do.
type action struct {
	name string
	// Either the lab injects it, or it is an operator's command. With neither,
	// it only measures or chooses.
	inject lab.Action
	// command and undo may have the placeholders that expand lists.
	command, undo []string
	// kind is that of a target which does not say, and fields are the step's
	// fields that only some actions take.
	kind   string
	fields []string
	traits trait
	// repair names the fault that it leaves on a follower, and cause the outage
	// that it brings through a primary.
	repair, cause string
}

type trait uint16

const (
	// stands: it goes on until it is undone.
	stands trait = 1 << iota
	// silences: while it stands, its targets do nothing.
	silences
	// exits: a replica that it hits exits, and is free to be started again.
	exits
	// afflicts: while it stands, no repair can make a replica healthy.
	afflicts
	losesData
	// forgets: it damages the tokens that a replica has stored.
	forgets
	// heals: a replica that it hits is sound as soon as it ends.
	heals
	// splits: it acts on the network between its targets and their peers.
	splits
	// rewinds: a store that it hits goes back to an earlier revision.
	rewinds
	// catches: it acts on an agent's requests.
	catches
	// moves: it is an operator's order that may change its targets' primaries.
	moves
	// external: it can be made from outside, on real machines.
	external
	// spreads: it hits every replica that shares a process with a target.
	spreads
	// untargeted: it needs no target.
	untargeted
)

func (a *action) is(t trait) bool { return a.traits&t != 0 }

func (a *action) freezes() bool { return a.inject == lab.Freeze || a.inject == lab.FreezeNode }

// The names of the actions that the code treats apart.
const (
	doSet        = "set"
	doDestroy    = "destroy"
	doHold       = "hold"
	doSwitchover = "switchover"
	doReplace    = "replace"
	doCommand    = "command"
	doMeasure    = "measure"
	doTimeWrites = "time-writes"
)

func actions() []action {
	const replica, agent, global = string(lab.Replica), string(lab.Agent), string(lab.GlobalStore)
	network, requests := []string{"peers", "one-way", "flap", "gap"}, []string{"peers", "request", "requests", "delay", "may-fail"}
	damage := func(inject lab.Action, more trait, fields ...string) action {
		return action{inject: inject, kind: replica, fields: append(fields, "live"), traits: exits | losesData | more, repair: "disk-lost", cause: "primary-disk-lost"}
	}
	promise := func(inject lab.Action) action {
		return action{inject: inject, kind: replica, fields: []string{"writer"}, traits: exits | losesData | forgets, repair: "token-lost", cause: "primary-token-lost"}
	}
	order := func(name, kind string, traits trait, fields []string, args ...string) action {
		return action{name: name, kind: kind, command: append([]string{name}, args...), traits: traits, fields: append(fields, "may-fail")}
	}
	hold, drain := order(doHold, kindShard, stands, nil, "{name}", "--reason", "a drill"), order("drain", string(lab.Host), stands|moves, nil, "{name}")
	hold.undo, drain.undo = []string{"release", "{name}"}, []string{"undrain", "{name}"}
	table := []action{
		{inject: lab.Set, kind: replica, fields: []string{"setting", "value"}, cause: history.PrimaryMisconfigured},
		{inject: lab.Kill, kind: replica, traits: stands | silences | exits, repair: "exited", cause: "primary-killed"},
		{inject: lab.KeepDown, kind: replica, traits: stands | silences | afflicts, repair: "exited", cause: "primary-killed"},
		{inject: lab.Freeze, kind: replica, traits: stands | silences | heals, fields: []string{"flap", "gap"}, repair: "hung", cause: "primary-frozen"},
		{inject: lab.KillNode, kind: replica, traits: stands | silences | exits | spreads, repair: "exited", cause: "primary-killed"},
		{inject: lab.CrashGuard, kind: replica, traits: stands | silences | exits | spreads, repair: "exited", cause: "primary-killed"},
		{inject: lab.FreezeNode, kind: replica, traits: stands | silences | heals | spreads, repair: "hung", cause: "primary-frozen"},
		{inject: lab.FreezeServer, kind: replica, traits: stands, fields: []string{"process"}, repair: "server-hung", cause: "primary-server-hung"},
		{inject: lab.PowerLoss, kind: replica, traits: stands | silences | exits | external, repair: "unproven", cause: "power-lost"},
		{inject: lab.Steal, kind: kindMachine, traits: stands, fields: []string{"take", "delay"}},
		{name: doDestroy, inject: lab.PowerLoss, kind: kindMachine, traits: stands | silences | losesData | external, repair: "host-gone", cause: "machine-destroyed"},
		damage(lab.DiskEmpty, rewinds), damage(lab.DiskRollback, rewinds, "image"), damage(lab.DiskTear, 0), damage(lab.DiskCorrupt, 0),
		{inject: lab.HostEmpty, kind: kindMachine, traits: stands | silences | losesData | forgets, repair: "host-emptied", cause: "machine-emptied"},
		promise(lab.PromiseCorrupt), promise(lab.PromiseLost),
		{inject: lab.DiskImage, kind: replica, fields: []string{"image"}},
		{inject: lab.DiskSlow, kind: replica, traits: stands | afflicts, fields: []string{"delay"}, repair: "lagging", cause: "primary-disk-slow"},
		{inject: lab.DiskStall, kind: replica, traits: stands | afflicts | heals, repair: "disk-stalled", cause: "primary-disk-stalled"},
		{inject: lab.DiskFull, kind: replica, traits: stands | afflicts, repair: "disk-full", cause: "primary-disk-full"},
		{inject: lab.Partition, kind: kindCell, traits: stands | splits | heals | external, fields: network, repair: "detached", cause: "primary-cut-off"},
		{inject: lab.Loss, kind: kindCell, traits: stands | splits | heals, fields: append(network, "drop", "larger-than"), repair: "detached", cause: "packet-loss"},
		{inject: lab.Delay, kind: kindCell, traits: stands | splits | heals, fields: append(network, "delay"), repair: "detached", cause: "network-delay"},
		{inject: lab.Bandwidth, kind: kindCell, traits: stands | splits | heals, fields: append(network, "mbit"), repair: "detached", cause: "thin-link"},
		{inject: lab.BlockPort, kind: replica, traits: stands | afflicts | heals, fields: []string{"new-only"}, repair: "port-blocked", cause: "primary-port-blocked"},
		{inject: lab.StoreSlow, kind: global, traits: stands, fields: []string{"delay"}},
		{inject: lab.StoreReadOnly, kind: global, traits: stands | silences},
		{inject: lab.StoreBackup, kind: global, fields: []string{"image"}},
		{inject: lab.StoreRestore, kind: global, traits: rewinds, fields: []string{"image"}},
		{inject: lab.StoreEmpty, kind: global, traits: rewinds},
		{name: "hold-requests", inject: lab.Hold, kind: agent, traits: stands | catches, fields: requests},
		{name: "late-requests", inject: lab.Late, kind: agent, traits: stands | catches, fields: requests},
		{name: "repeat-requests", inject: lab.Repeat, kind: agent, traits: stands, fields: requests},
		{inject: lab.ClockStep, kind: agent, traits: stands, fields: []string{"delay", "backward"}},
		order(doSwitchover, kindShard, moves, []string{"amid-faults"}, "{shard}"),
		order("failover", kindShard, moves, []string{"accept-data-loss"}, "{shard}"),
		order(doReplace, replica, moves, []string{"amid-faults"}, "{name}"),
		hold, drain,
		{name: doUpgrade, inject: lab.Upgrade, kind: string(lab.Host), traits: moves, fields: []string{"delay"}},
		{name: doReplaceHost, inject: lab.Join, kind: string(lab.Host), traits: moves, fields: []string{"delay"}},
		{name: doCommand, kind: kindShard, traits: moves | untargeted, fields: []string{"args", "file", "may-fail"}},
		{name: doMeasure, traits: stands | untargeted},
		{name: doTimeWrites, kind: kindShard, traits: stands},
		{name: "choose", kind: replica},
	}
	for i := range table {
		if table[i].name == "" {
			table[i].name = string(table[i].inject)
		}
	}
	return table
}

func actionNamed(name string) (*action, error) {
	var names []string
	for _, a := range actions() {
		if a.name == name {
			return &a, nil
		}
		names = append(names, a.name)
	}
	return nil, fmt.Errorf("a step can't do %q: use one of %s", name, strings.Join(names, ", "))
}

// CheckOutside reports whether each of the named faults can be made from outside.
func CheckOutside(names []string) error {
	var possible []string
	for _, a := range actions() {
		if a.is(external) {
			possible = append(possible, a.name)
		}
	}
	for _, name := range names {
		if !slices.Contains(possible, name) {
			return fmt.Errorf("%q can't be made from outside: use %s", name, strings.Join(possible, ", "))
		}
	}
	return nil
}

// wrongSetting is a way to misconfigure a follower.
type wrongSetting struct {
	setting, value string
	// repair is the fault's name.
	repair string
}

// otherReplica, as a source, stands for a replica that is not the primary.
const otherReplica = "other"

func wrongSettings() []wrongSetting {
	return []wrongSetting{
		{"fetch", "no", "fetch-stopped"}, {"apply", "no", "apply-stopped"}, {"ack", "no", "ack-off"},
		{"read-only", "no", "writable"}, {"source", "none", "no-source"}, {"source", otherReplica, "wrong-source"},
	}
}
