package lab

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cellmend/internal/node"
)

// powerLoss ends its targets in one instant, and asks nothing of them: a busy machine would answer late, and serve meanwhile.
// It then drops what the replicas had not synced. One that was down keeps that, as if the kernel had written it back.
func (k *strike) powerLoss() error {
	hosts := ofKind(k.targets, Host)
	k.targets = k.s.withReplicas(k.targets)
	replicas := ofKind(k.targets, Replica)
	k.keepOff()
	resume, err := k.deferStarts(replicas)
	if err != nil {
		return errors.Join(err, resume())
	}
	ranIn := map[*part]int{}
	for _, p := range replicas {
		ranIn[p] = k.s.pid(p)
	}
	err = k.cutPower(hosts)
	var strays errgroup.Group
	cut := ticksSinceBoot()
	err = errors.Join(err, each(replicas, func(p *part) error {
		witness := p.files.WitnessPath(p.Name)
		return errors.Join(k.s.control().DropUnsynced(p.Name, ranIn[p]), os.RemoveAll(witness), os.RemoveAll(node.SeatFile(witness)))
	}))
	if len(hosts) == 0 {
		return errors.Join(err, resume())
	}
	// A run that has no lock yet, and whose host has restarted since it began, is known only by its environment.
	// To read every process's takes long on a busy machine, so such a run is kept waiting while the fault's probes begin.
	strays.Go(func() error {
		return errors.Join(each(hosts, func(h *part) error { return killListed(cut, withDescendants(marked(k.s.markOf(h))...)) }), resume())
	})
	k.onUndo(strays.Wait)
	return err
}

// cutPower stops every process of the targets before it kills any, so that none sees another die.
func (k *strike) cutPower(hosts []*part) error {
	list := func() (pids []int) {
		for _, h := range hosts {
			if pid := k.s.pid(h); pid != 0 {
				pids = append(pids, withDescendants(pid)...)
			}
		}
		processes, _ := k.s.split(k.s.withReplicas(k.targets))
		return slices.Concat(pids, k.s.tree(processes))
	}
	pids := list()
	for _, h := range hosts {
		h.cutting.Add(1)
		defer h.cutting.Add(-1)
	}
	k.now()
	err := send(unix.SIGSTOP, pids...)
	// A host may have placed or started a replica during the first listing.
	pids = slices.Concat(pids, list())
	slices.Sort(pids)
	return errors.Join(err, killAll(slices.Compact(pids)...), k.s.stop(k.s.withReplicas(k.targets)))
}

// withReplicas adds each host's replicas.
func (s *supervisor) withReplicas(parts []*part) []*part {
	all := slices.Clone(parts)
	for _, h := range ofKind(parts, Host) {
		all = append(all, s.roster.on(h)...)
	}
	return distinct(all)
}
