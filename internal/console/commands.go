package console

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

const (
	// maxName bounds a name in a command, and maxReason a hold's reason.
	maxName   = 128
	maxReason = 1024
	// maxCommands is how many recent commands are remembered against repeats.
	maxCommands = 1024
)

// commandLog remembers recent commands, oldest first.
type commandLog []*command

type command struct {
	id     uint64
	done   bool
	ended  sched.Signal
	answer transport.Message
	err    error
}

// order is a command as the history will show it, if the agent does not record it itself.
type order struct {
	asker *api.Asker
	entry *api.Repair
}

// carryOut runs a command once, however often its request arrives, and sees that
// it is in the history. run gets the asker's name, and returns the entry if the
// agent has recorded one.
func carryOut[Answer transport.Message](c *Console, from transport.Peer, o order, run func(by string) (Answer, *api.Repair, error)) (Answer, error) {
	var none Answer
	if o.asker.GetCommandId() == 0 || len(o.asker.GetUser()) > maxName || len(o.entry.GetShard()) > maxName || len(o.entry.GetReplica()) > maxName || len(o.entry.GetDetail()) > 2*maxReason {
		return none, api.Refuse(api.Code_CODE_INVALID, "a command needs an id, names of at most %d bytes and a reason of at most %d", maxName, maxReason)
	}
	if i := slices.IndexFunc(c.commands, func(known *command) bool { return known.id == o.asker.GetCommandId() }); i >= 0 {
		first := c.commands[i]
		sched.Until(c.Sched, &first.ended, sched.Forever, func() bool { return first.done })
		answer, _ := first.answer.(Answer)
		return answer, first.err
	}
	running := &command{id: o.asker.GetCommandId()}
	c.commands = append(c.commands[max(0, len(c.commands)+1-maxCommands):], running)

	// The login is only the caller's claim, so it stands beside no person's name.
	by := from.Name
	if user := o.asker.GetUser(); by == transport.SharedOperator && user != "" && user != by {
		by = user + " as " + by
	}
	wall, start := c.Sched.Wall(), c.Sched.Now()
	c.awaitStart(startDelay)
	answer, recorded, err := run(by)
	if recorded == nil {
		c.audit(o.entry, by, wall, c.Sched.Now().Sub(start), err)
	}
	running.done, running.answer, running.err = true, answer, err
	running.ended.Broadcast()
	return answer, err
}

func (c *Console) audit(entry *api.Repair, by string, started time.Time, took time.Duration, err error) {
	entry.Id = fmt.Sprintf("%016x", c.Sched.Rand().Uint64())
	entry.Scope, entry.Agent, entry.Cell, entry.By = api.Scope_SCOPE_COMMAND, c.Self.GetName(), c.Self.GetCell(), by
	entry.StartedUnixNs, entry.Micros = started.UnixNano(), took.Microseconds()
	if err != nil {
		entry.Error = err.Error()
	}
	c.Cell.Log(entry)
	c.Observe(entry)
}

func (c *Console) switchover(from transport.Peer, request *api.SwitchoverRequest) (*api.Repair, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "switchover", Shard: request.GetShard(), Replica: request.GetTo()}}
	return c.changeTerm(from, o, func(by string) (*api.Repair, error) {
		return c.Agent.Switchover(request.GetShard(), request.GetTo(), by, time.Duration(request.GetGraceMs())*time.Millisecond)
	})
}

func (c *Console) failover(from transport.Peer, request *api.FailoverRequest) (*api.Repair, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "failover", Shard: request.GetShard()}}
	if runs := shard.Vouched(request.GetWaiver().GetVouched()); len(runs) > 0 {
		o.entry.Fault, o.entry.Detail = shard.VouchedCause, "vouches for the disks of "+strings.Join(runs.Replicas(), ", ")
		return c.changeTerm(from, o, func(by string) (*api.Repair, error) {
			return c.Agent.Vouch(request.GetShard(), by, request.GetWaiver().GetTerm(), runs)
		})
	}
	waiver := repair.NewWaiver(request.GetWaiver())
	if waiver != nil {
		o.entry.Detail = fmt.Sprintf("accepting data loss: waives %s in term %s", strings.Join(waiver.Replicas, ", "), shard.FormatTerm(waiver.Term))
	}
	return c.changeTerm(from, o, func(by string) (*api.Repair, error) {
		return c.Agent.Failover(request.GetShard(), by, waiver)
	})
}

// changeTerm runs a command that needs the global lock, or refuses it at once.
func (c *Console) changeTerm(from transport.Peer, o order, run func(by string) (*api.Repair, error)) (*api.Repair, error) {
	return carryOut(c, from, o, func(by string) (*api.Repair, *api.Repair, error) {
		if !c.knowsShard(o.entry.GetShard()) {
			return nil, nil, c.unknown("shard", o.entry.GetShard())
		}
		if health := c.Global.Health(); !health.GetUp() {
			return nil, nil, api.Refuse(api.Code_CODE_UNAVAILABLE,
				"refused: a %s needs the shard's global lock, and the global store is down (%s). Nothing was changed; bring the store back and try again", o.entry.GetFault(), health.GetProblem())
		}
		entry, err := run(by)
		return entry, entry, err
	})
}

func (c *Console) replace(from transport.Peer, request *api.ReplaceRequest) (*api.Repair, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "replace", Replica: request.GetReplica()}}
	return carryOut(c, from, o, func(by string) (*api.Repair, *api.Repair, error) {
		entry, err := c.Agent.Replace(request.GetReplica(), by)
		return entry, entry, err
	})
}

func (c *Console) move(from transport.Peer, request *api.MoveRequest) (*api.Repair, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "replace", Shard: request.GetShard(), Replica: request.GetReplica(), Detail: request.GetTo()}}
	return carryOut(c, from, o, func(by string) (*api.Repair, *api.Repair, error) {
		entry, err := c.Agent.Move(request.GetShard(), request.GetReplica(), request.GetTo(), request.GetPin(), by)
		return entry, entry, err
	})
}

func (c *Console) restart(from transport.Peer, request *api.RestartRequest) (*api.Repair, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "restart", Shard: request.GetShard(), Replica: request.GetReplica()}}
	return carryOut(c, from, o, func(by string) (*api.Repair, *api.Repair, error) {
		entry, err := c.Agent.Restart(request.GetShard(), request.GetReplica(), request.GetBootId(), by)
		return entry, entry, err
	})
}

// note records a command that goes straight to the stores, the hosts or the databases. It can't pass for one that an agent carries out.
func (c *Console) note(from transport.Peer, request *api.NoteRequest) (*api.Empty, error) {
	known := []string{"apply", "exec", "store-snapshot", "store-reopen", "store-resume"}
	if !slices.Contains(known, request.GetCommand()) || len(request.GetError()) > maxReason {
		return nil, api.Refuse(api.Code_CODE_INVALID, "a note is of one of %q, with an error of at most %d bytes", known, maxReason)
	}
	entry := &api.Repair{Fault: request.GetCommand(), Detail: request.GetDetail(), Error: request.GetError()}
	return carryOut(c, from, order{request.GetAsker(), entry}, func(string) (*api.Empty, *api.Repair, error) {
		return new(api.Empty), nil, nil
	})
}
