package lab

import (
	"errors"
	"slices"

	"cellmend/internal/config"
	"cellmend/internal/lab/inject"
)

// side is one side of a network fault. A host brings its replicas.
type side struct {
	parts []*part
	has   map[*part]bool
}

func newSide(parts []*part) side { return side{parts, setOf(parts)} }

// loose reports whether p is a replica that is on this side without its host.
// It shares its host's address, so the kernel can tell its ports from its
// neighbours', but not its calls.
func (d side) loose(p *part) bool { return p.Kind == Replica && d.has[p] && !d.has[p.host] }

// sides returns the targets, and the peers that are not targets too.
func (k *strike) sides() (targets, peers side, err error) {
	targets = newSide(k.s.withReplicas(k.selected))
	selectors := k.Peers
	if len(selectors) == 0 {
		selectors = []string{wholeFleet}
	}
	others, err := k.s.pick(selectors)
	if err != nil {
		return targets, peers, err
	}
	peers = newSide(filter(k.s.withReplicas(others), func(p *part) bool { return !targets.has[p] }))
	if len(peers.parts) == 0 {
		err = errors.New("the targets have no peer that is not one of them")
	}
	return targets, peers, err
}

// filter has the kernel drop some of the packets of each group of flows, until k ends.
func (k *strike) filter(which packets, groups ...[]flow) error {
	commit, err := k.s.firewall().prepare(k.id, groups, which)
	if err != nil {
		return err
	}
	k.now()
	if err := commit(); err != nil {
		return err
	}
	k.onUndo(func() error { return k.s.firewall().remove(k.id) })
	return nil
}

func (k *strike) blockPort() error {
	var flows []flow
	for _, p := range k.targets {
		port := portOf(p.Addr)
		flows = append(flows, flow{to: end{[]string{p.address}, config.PortRange{First: port, Last: port}}})
	}
	return k.filter(packets{opening: k.Value == NewOnly}, flows)
}

// drop is a partition, a loss of packets, or a limit on bandwidth.
func (k *strike) drop() error {
	targets, peers, err := k.sides()
	if err != nil {
		return err
	}
	which := packets{percent: 100}
	switch k.Action {
	case Loss:
		which = packets{percent: k.Percent, largerThan: k.LargerThan}
	case Bandwidth:
		which = packets{beyond: uint64(k.Mbit * 1e6 / 8)}
	}
	groups := [][]flow{flowsBetween(targets, peers)}
	if !k.OneWay {
		groups = append(groups, flowsBetween(peers, targets))
	}
	// A call that is dropped inside a process has no packets to measure.
	bySize := which.largerThan > 0 || which.beyond > 0
	if bySize && len(slices.Concat(groups...)) == 0 && len(k.targets) == len(k.selected) {
		return errors.New("the kernel can't tell the packets between these replicas from their neighbours': give a host or a cell on one side")
	}
	if err := k.filter(which, groups...); err != nil || bySize {
		return err
	}

	hidden := func(caller, callee *part) bool {
		loose := func(p *part) bool { return targets.loose(p) || peers.loose(p) }
		return loose(caller) || loose(callee) && k.s.packed(callee)
	}
	return k.ruleCalls(targets, peers, hidden, inject.Rule{Effect: inject.DropRequest, Percent: which.percent}, inject.Rule{Effect: inject.DropAnswer, Percent: which.percent})
}

func (k *strike) delay() error {
	targets, peers, err := k.sides()
	if err != nil {
		return err
	}
	return k.ruleCalls(targets, peers, func(_, _ *part) bool { return true },
		inject.Rule{Effect: inject.DelayRequest, Delay: k.Delay}, inject.Rule{Effect: inject.DelayAnswer, Delay: k.Delay})
}

// ruleCalls puts the calls across the divide that applies picks under rules at
// their callers: one for the requests that cross it, and one for the answers.
func (k *strike) ruleCalls(targets, peers side, applies func(caller, callee *part) bool, request, answer inject.Rule) error {
	callers := local(ofKind(slices.Concat(targets.parts, peers.parts), Agent, Replica))
	return k.addRules(callers, func(caller *part) []inject.Rule {
		across, rules := peers, []inject.Rule{request, answer}
		if !targets.has[caller] {
			across, rules = targets, []inject.Rule{answer, request}
		}
		if k.OneWay {
			rules = rules[:1]
		}
		callees := across.parts
		if caller.Kind == Replica {
			callees = k.s.roster.shard(caller.Shard)
		}
		to := names(filter(callees, func(callee *part) bool { return across.has[callee] && applies(caller, callee) }))
		if len(to) == 0 {
			return nil
		}
		for i := range rules {
			rules[i].To = inject.Scope{Names: to}
		}
		return rules
	})
}

// flowsBetween returns the packets from one side to the other that arrive on
// this machine. Each belongs to a connection with a port that a part listens on
// at one end, and at the other an address that a part calls from.
func flowsBetween(from, to side) []flow {
	var flows []flow
	for _, listener := range to.listeners(true) {
		flows = append(flows, flow{from: from.callers(false), to: listener})
	}
	for _, listener := range from.listeners(false) {
		flows = append(flows, flow{from: listener, to: to.callers(true)})
	}
	return slices.DeleteFunc(flows, func(f flow) bool { return len(f.from.addresses) == 0 || len(f.to.addresses) == 0 })
}

// listeners groups the side's addresses by the ports that it listens on there.
func (d side) listeners(localOnly bool) []end {
	var ends []end
	for _, p := range d.parts {
		if localOnly && !p.Local || p.Kind == Client || p.Kind == Replica && !d.loose(p) {
			continue
		}
		for _, ports := range p.ports {
			i := slices.IndexFunc(ends, func(e end) bool { return e.ports == ports })
			if i < 0 {
				i, ends = len(ends), append(ends, end{ports: ports})
			}
			ends[i].addresses = append(ends[i].addresses, p.address)
		}
	}
	return ends
}

// callers returns the addresses that the side calls from.
func (d side) callers(localOnly bool) end {
	var e end
	for _, p := range d.parts {
		if (p.Local || !localOnly) && p.Kind != Replica && !d.wholeStore(p) {
			e.addresses = append(e.addresses, p.address)
		}
	}
	return e
}

// wholeStore reports whether p is a store's member that has all its peers on
// this side. It calls no one else, so its address, which on a machine it shares
// with others, is left alone.
func (d side) wholeStore(p *part) bool {
	return p.Kind.isStore() && !slices.ContainsFunc(p.members, func(member *part) bool { return !d.has[member] })
}
