package host

import (
	"errors"
	"fmt"
	"math"
	"time"

	"cellmend/api"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func (h *Host) process(_ transport.Peer, request *api.ProcessRequest) (*api.Process, error) {
	s, err := h.find(request.GetTarget())
	if err != nil {
		return nil, err
	}
	// This comes first, so that a start which ends meanwhile shows as one or the other.
	queued := h.startIsDue(request.GetTarget().GetReplica(), s)
	process, err := h.describe(s, request.GetTarget())
	if err != nil {
		return nil, err
	}
	process.Queued = queued
	if request.GetWantsAdoption() {
		found, err := findAdoption(h.opts.FS, h.opts.Layout.DataDir(request.GetTarget().GetReplica()))
		if err != nil {
			return nil, err
		}
		process.Adoption = &found
	}
	if process.GetRunning() {
		use := h.opts.Machine.ProcessorUse(request.GetTarget().GetReplica())
		process.ProcessorUse = &api.ProcessorUse{
			RanNanos: uint64(use.Ran), WaitedNanos: uint64(use.Waited), Runnable: use.Runnable, Stopped: use.Stopped,
		}
	}
	return process, nil
}

// describe reads the promise first, so that "not running" is true of its boot id.
func (h *Host) describe(s *seat, target *api.Identity) (*api.Process, error) {
	held, err := h.promise(s, target)
	id, process := target.GetReplica(), &api.Process{Promise: held.Promise, EndedBootId: s.ended}
	if errors.Is(err, promise.ErrTokenLost) {
		process.Promise, process.Lost = &api.Promise{Identity: target}, err.Error()
	} else if err != nil {
		return nil, err
	}
	uptime, running := h.opts.Runner.Running(id)
	process.Running, process.UptimeMs = running, uint32(min(uptime.Milliseconds(), math.MaxUint32))
	if running {
		process.Progress = h.opts.Machine.Progress(id)
	} else {
		process.Exit = h.opts.Machine.Exit(id)
	}
	return process, nil
}

// attempt is a request to change one replica, which it has to itself.
type attempt struct {
	*Host
	*seat
	change *api.Change
	id     string
	asked  time.Time
}

// begin waits for other changes to the replica. Its seat must be released.
func (h *Host) begin(change *api.Change) (*attempt, error) {
	a := &attempt{Host: h, change: change, id: change.GetTarget().GetReplica(), asked: h.opts.Sched.Now()}
	var err error
	if a.seat, err = h.find(change.GetTarget()); err == nil {
		err = a.acquire(a.id)
	}
	if err != nil {
		return nil, err
	}
	if _, err := h.find(change.GetTarget()); err != nil { // retired during the wait
		a.busy.Release()
		return nil, err
	}
	return a, nil
}

func (h *Host) start(from transport.Peer, request *api.StartRequest) (*api.Process, error) {
	a, err := h.begin(request.GetChange())
	if err != nil {
		return nil, err
	}
	defer a.busy.Release()
	process, err := h.describe(a.seat, a.change.GetTarget())
	if err != nil {
		return nil, err
	}
	if process.GetLost() != "" {
		return nil, api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s must be replaced, and never runs again: %s", a.id, process.GetLost())
	}
	token := a.change.GetToken()
	if a.started != nil && a.started.EqualVT(token) && process.GetPromise().GetToken().EqualVT(token) {
		return process, nil
	}
	switch {
	case process.GetRunning() && !request.GetKill():
		if _, err := a.admit(api.Act_ACT_START, process.GetPromise()); err != nil {
			return nil, err
		}
		return process, nil
	case process.GetRunning():
		if err = a.kill(func() error { return a.accept(api.Act_ACT_KILL) }); err == nil {
			err = a.accept(api.Act_ACT_START)
		}
	default:
		err = a.accept(api.Act_ACT_START)
	}
	if err == nil && request.GetSetAside() {
		err = a.setAbandonedAside()
	}
	if err == nil {
		err = a.restorePromise()
	}
	if err == nil {
		err = a.readdress()
	}
	if err == nil {
		a.ended = process.GetPromise().GetBootId()
		err = h.opts.Runner.Start(a.replica)
	}
	if err != nil {
		return nil, err
	}
	a.started = token
	h.opts.Log.Info("started", "replica", a.id, "killed", process.GetRunning(), "token", shard.FormatToken(token), "by", from.Name)
	return h.describe(a.seat, a.change.GetTarget())
}

// stamp tells apart the directories that are set aside under one name.
func (a *attempt) stamp() string { return a.opts.Sched.Wall().UTC().Format("20060102T150405.000000Z") }

// setAbandonedAside keeps the data of a stopped replica whose log goes past a fork.
func (a *attempt) setAbandonedAside() error {
	if record := a.change.GetRecord(); len(record.GetForks()) == 0 || record.GetPrimary() == a.id {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the record does not show that the data of %s may be abandoned", a.id)
	}
	// Until the next run has stored its boot id, an order that was meant for the last one is still accepted.
	run := a.change.GetBootId()
	if run != 0 && run == a.abandonedBy {
		return nil
	}
	a.opts.Log.Warn("keeping data that the promoted site lacks", "replica", a.id, "data", a.opts.Layout.Retired())
	if err := keepData(a.copies(a.id).Data, a.opts.Layout, a.id, abandonedMark+a.stamp()); err != nil {
		return err
	}
	a.abandonedBy = run
	return nil
}

// readdress moves a replica that is about to start to the host's present address, with the ports that it has.
func (a *attempt) readdress() error {
	replica := a.replica.CloneVT()
	replica.Member = shard.OnMachineOf(replica.GetMember(), a.opts.Self.GetAddr())
	if replica.EqualVT(a.replica) {
		return nil
	}
	if err := a.store(a.seat, replica); err != nil {
		return err
	}
	a.opts.Registry.Put(replica)
	a.opts.Log.Info("moved a replica to the host's new address", "replica", a.id, "addr", replica.GetMember().GetDbAddr())
	return nil
}

func (h *Host) retire(from transport.Peer, request *api.RetireRequest) (*api.Empty, error) {
	if err := h.checkCell(from); err != nil {
		return nil, err
	}
	a, err := h.begin(request.GetChange())
	if api.Refused(err, api.Code_CODE_NOT_FOUND) {
		if target := request.GetChange().GetTarget(); h.seats[target.GetReplica()] == nil {
			h.opts.Registry.Remove(target.GetShard(), target.GetReplica()) // a lost observer is still listed
		}
		return &api.Empty{}, nil // as a repeat finds it
	}
	if err != nil {
		return nil, err
	}
	defer a.busy.Release()
	return &api.Empty{}, a.dismiss(from, a.acceptRetirement)
}

// kill ends a replica if that is allowed. A running replica takes tokens by itself, but acts on none while its promise
// directory is flagged. So either allowed sees a higher token, or the replica dies before it has answered that token.
func (a *attempt) kill(allowed func() error) error {
	// With no flag, as when the directory is lost, the worst is a crash just after an answer.
	if lower, err := a.opts.FS.Flag(a.opts.Layout.PromiseDir(a.id)); err == nil {
		defer lower()
	}
	if err := allowed(); err != nil {
		return err
	}
	return a.opts.Runner.Kill(a.id)
}

// dismiss stops a replica, sets it aside and unregisters it, if that is allowed both before and after it has stopped.
func (a *attempt) dismiss(from transport.Peer, allowed func() error) error {
	if err := a.kill(allowed); err != nil {
		return err
	}
	// Until it died it could still store a fence.
	if err := allowed(); err != nil {
		return err
	}
	if err := setAside(a.opts.FS, a.opts.Layout, a.id, a.stamp()); err != nil {
		return err
	}
	a.opts.Registry.Remove(a.replica.GetShard(), a.id)
	a.ports.mark(a.replica.GetMember(), false)
	a.replica = nil
	a.opts.Log.Info("retired", "replica", a.id, "data", a.opts.Layout.Retired(), "by", from.Name)
	return nil
}

// acceptRetirement is accept, but for a replica whose token is lost it needs only
// a record with no place for it. Its name can then never be placed here again.
func (a *attempt) acceptRetirement() error {
	lost := a.accept(api.Act_ACT_RETIRE)
	if !errors.Is(lost, promise.ErrTokenLost) {
		return lost
	}
	if a.change.GetRecord() == nil {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s can be retired only with a record that has no place for it: %v", a.id, lost)
	}
	held := &api.Promise{Identity: a.change.GetTarget(), Record: a.accepted.GetRecord(), BootId: a.change.GetBootId()}
	if shard.Unrelated(held.GetRecord(), a.change.GetRecord()) {
		held.Record = nil
	}
	if _, err := a.admit(api.Act_ACT_RETIRE, held); err != nil {
		return err
	}
	a.trace(api.Act_ACT_RETIRE, held, a.opts.Sched.Now(), nil)
	return a.forbidName(lost.Error())
}

// forbidName keeps the replica's name from ever being placed here again.
func (a *attempt) forbidName(why string) error {
	if err := a.opts.FS.MkdirAll(a.opts.Layout.Dir(a.id)); err != nil {
		return err
	}
	return storeSlot(a.opts.FS, a.opts.Layout.retiredLost(a.id), []byte(why))
}

// accept makes the token durable. A running replica takes tokens by itself, and
// may have taken a higher one during the write, so it checks again afterward.
func (a *attempt) accept(act api.Act) error {
	for {
		checked := a.opts.Sched.Now()
		held, err := a.promise(a.seat, a.change.GetTarget())
		if err != nil {
			return err
		}
		if shard.Unrelated(held.GetRecord(), a.change.GetRecord()) {
			return fmt.Errorf("%w: %s is %s", promise.ErrTokenLost, a.id, shard.Stranger)
		}
		next, err := a.admit(act, held.Promise)
		if err != nil {
			return err
		}
		if held.hostIntact && next.GetToken().EqualVT(held.GetToken()) && next.GetRecord().GetTerm() == held.GetRecord().GetTerm() {
			a.trace(act, held.Promise, checked, nil)
			return nil
		}
		if err := a.writePromise(next); err != nil {
			return err
		}
	}
}

// admit is rule 1 for one act. It traces a refusal.
func (a *attempt) admit(act api.Act, held *api.Promise) (*api.Promise, error) {
	next, err := shard.Admit(held, a.change)
	if err == nil {
		err = permit(act, a.change, next.GetRecord())
	}
	if err == nil && act == api.Act_ACT_RETIRE && a.replica.GetGeneration() > a.change.GetRecord().GetGeneration() {
		err = api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "%s has been placed for a spec that is newer than the record", a.id)
	}
	if err != nil {
		a.trace(act, held, a.opts.Sched.Now(), err)
	}
	return next, err
}

// permit refuses to destroy a replica that its shard may be relying on.
func permit(act api.Act, change *api.Change, newest *api.Record) error {
	id, token := change.GetTarget().GetReplica(), change.GetToken()
	forbid := func(format string, args ...any) error {
		return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, format, args...)
	}
	if act == api.Act_ACT_START || act == api.Act_ACT_KILL && token.GetSeq() == 0 {
		return nil
	}
	if change.GetRecord().GetTerm() != token.GetTerm() {
		return forbid("%s can be stopped in term %s only with that term's record", id, shard.FormatTerm(token.GetTerm()))
	}
	for _, record := range []*api.Record{change.GetRecord(), newest} {
		switch {
		case record.GetPrimary() == id:
			return forbid("%s is the primary of term %s", id, shard.FormatTerm(record.GetTerm()))
		case act == api.Act_ACT_RETIRE && shard.Member(record, id) != nil:
			return forbid("%s is in the cohort of term %s", id, shard.FormatTerm(record.GetTerm()))
		}
	}
	return nil
}

func (a *attempt) trace(act api.Act, held *api.Promise, done time.Time, err error) {
	record := a.change.GetRecord()
	a.opts.Trace(&api.Trace{
		Act: act, Identity: a.change.GetTarget(), BootId: held.GetBootId(),
		AskedUnixNs: a.asked.UnixNano(), DoneUnixNs: done.UnixNano(),
		Token: a.change.GetToken(), AskedBootId: a.change.GetBootId(), Refusal: api.RefusalOf(err),
		RecordTerm: record.GetTerm(), Primary: record.GetPrimary(),
	})
}
