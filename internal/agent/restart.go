package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

// registered finds a replica of this agent's cell.
func (a *Agent) registered(name, id string) (*api.Registration, error) {
	for _, r := range a.replicasOf(name) {
		if r.GetMember().GetId() == id {
			return r, nil
		}
	}
	return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "shard %s has no replica %q in cell %s", name, id, a.self.GetCell())
}

// order runs an operator's change to a replica, again while its host is just starting or its lock is
// taken: one that needs replacing is usually in the middle of a repair that keeps failing.
func (a *Agent) order(entry *api.Repair, change func(*api.Registration) error) (*api.Repair, error) {
	entry.Scope = api.Scope_SCOPE_REPLICA
	return entry, a.ledger.record(entry, func() error {
		for start := a.Sched.Now(); ; a.Sched.Sleep(a.Timing.Turn) {
			registration, err := a.registered(entry.GetShard(), entry.GetReplica())
			if err == nil {
				err = change(registration)
			}
			passing := errors.Is(err, store.ErrLocked) || errors.Is(err, transport.ErrDown) || errors.Is(err, repair.ErrOvertaken)
			if !passing || a.Sched.Now().Sub(start) > a.Timing.CommandRetry() {
				return err
			}
		}
	})
}

// Restart ends one run of a replica in this agent's cell, and starts another, under its cell lock.
// Its host refuses that for a primary, and in an open term.
func (a *Agent) Restart(name, id string, bootID uint64, by string) (*api.Repair, error) {
	entry := &api.Repair{Fault: "restart", Shard: name, Replica: id, By: by}
	return a.order(entry, func(registration *api.Registration) error {
		member := registration.GetMember()
		host, known := a.Directory.Host(member.GetHost())
		if !known {
			return api.Refuse(api.Code_CODE_UNAVAILABLE, "the host of %s, %s, is not registered", id, member.GetHost())
		}
		request, process := &api.ProcessRequest{Target: shard.Identity(a.Fleet, name, member)}, new(api.Process)
		if err := a.Net.Call(repair.HostEndpoint(host.Host), request, process, a.Timing.FirstAnswer()); err != nil {
			return err
		}
		target := repair.Target{
			Registration: registration, Host: host.Host, BootID: bootID,
			Record: shard.Newer(a.Directory.Record(name), process.GetPromise().GetRecord()), Promised: process.GetPromise().GetToken(),
		}
		return a.Start(entry, target, true)
	})
}

// Move is Replace, on a given host unless to is empty. With pin, a rebalance leaves the new replica on that host.
func (a *Agent) Move(name, id, to string, pin bool, by string) (*api.Repair, error) {
	if err := a.notReplaced(name, id); err != nil {
		return nil, err
	}
	var dataBytes uint64
	for _, answer := range a.inspector.inspectAll(name, a.Timing.Answer()).Answers {
		dataBytes = max(dataBytes, answer.GetDataBytes())
	}
	entry := &api.Repair{Fault: "replace", Shard: name, Replica: id, By: by}
	return a.order(entry, func(old *api.Registration) error {
		if err := a.notReplaced(name, id); err != nil {
			return err
		}
		target := repair.Target{Registration: old, Record: a.Directory.Record(name), DataBytes: dataBytes}
		target.Overtaken = func() bool { return a.notReplaced(name, id) != nil } // by another agent, for another operator
		hosts, objections := a.placer.sortHosts(old, true)
		if to == "" {
			if len(hosts) == 0 {
				return fmt.Errorf("this needs %w", errNoSpareHost)
			}
			// A host that has no room refuses, and then comes last.
			err := a.placer.place(entry, target, true)
			for left := len(hosts) - 1; left > 0 && api.Refused(err, api.Code_CODE_UNAVAILABLE); left-- {
				err = a.placer.place(entry, target, true)
			}
			return err
		}
		i := slices.IndexFunc(hosts, func(h store.HostState) bool { return h.Host.GetName() == to })
		if i < 0 {
			return api.Refuse(api.Code_CODE_INVALID, "%s %s", to, cmp.Or(objections[to], "is no host of this replica's cell: `cellmend status --load` lists the hosts"))
		}
		target.Pin = pin
		return a.Place(entry, target, hosts[i].Host, true)
	})
}
