package catchup

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/copying"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// copyFrom replaces the data with a whole copy of a source's, unless that would
// move the replica backward. The copy is for a reseed, or else from a fenced source.
func (c *Catchup) copyFrom(source *api.Member, fenced *api.Fenced, r *reseed, allowed func() error) error {
	// An engine has room for one copy, and an overtaken one may not have noticed yet.
	if c.reseed != nil && c.reseed != r && !c.Reseeding() {
		c.reseed.givesWay = true
	}
	c.StatusChanged.Broadcast()
	c.restoring.Acquire(sched.Forever)
	defer c.restoring.Release()
	if err := c.DB.Exclusively(allowed, c.DB.YieldSuspended); err != nil {
		return err
	}
	if r != nil && c.reseedFromBackup(r, allowed) {
		return nil
	}
	order := copying.Order{
		Env: c.Env, Receiver: c.Receiver, Limiter: c.Limiter, Source: source, Fenced: fenced,
		Describe: c.describeAsker, Allowed: allowed, Advanced: c.NoteProgress,
	}
	if r != nil {
		order.SoundReplicas, order.Advanced = r.soundReplicas, func() {}
	}
	taking, err := copying.Take(order, c.DB.Engine)
	if err != nil {
		return err
	}
	c.taking = taking
	defer func() { c.taking, c.leftovers = nil, leftovers{} }()
	err = c.receive(taking, r)
	installer := taking.Close()
	if err == nil {
		err = c.install(taking, installer)
	}
	if err != nil && installer != nil {
		installer.Abort()
	}
	// Files that a disk has failed to take can't be trusted to be on it, and on a full one they are in the way.
	if _, diskFailed := errors.AsType[syscall.Errno](err); diskFailed {
		c.discardCopy()
	}
	return err
}

func (c *Catchup) describeAsker(request *api.CopyRequest) {
	if request.Term = c.Promise.Term(); !c.Promise.Damaged() {
		request.AtLeast = c.DB.Engine.State().End.Proto()
	}
}

func (c *Catchup) receive(taking *copying.Taking, r *reseed) error {
	if r != nil {
		r.receiving = true
		defer func() { r.receiving = false }()
	}
	err := taking.Run()
	for err != nil && c.rest(r) {
		err = taking.Run()
	}
	return err
}

func (c *Catchup) install(taking *copying.Taking, installer engine.Installer) error {
	defer c.accompany(taking, installer)()
	end, err := installer.Seal()
	if err == nil {
		err = c.putInPlace(end, installer.Finish, taking.Allowed)
	}
	if took := taking.Progress(); err == nil {
		c.Log.Info("took a whole copy", "source", taking.Source.GetId(), "position", end,
			"bytes", took.GetDoneBytes(), "reused", took.GetReusedBytes(), "received", took.GetReceivedBytes())
	}
	return err
}

// putInPlace has finish replace the data with other data, whose log ends at end, unless that would move the replica backward.
func (c *Catchup) putInPlace(end shard.Position, finish, allowed func() error) error {
	return c.DB.Exclusively(allowed, func() error {
		if err := c.DB.RefuseShorter(end); err != nil {
			return err
		}
		if end == (shard.Position{}) || end.Term > c.Promise.Term() {
			return fmt.Errorf("the copy ends at %s, which is no place for a replica in term %s", end, shard.FormatTerm(c.Promise.Term()))
		}
		bootID := c.Promise.BootID()
		if err := finish(); err != nil {
			return err
		}
		// If a new run began meanwhile, something was found wrong, and that may have been the new data.
		c.Promise.TookCopy(bootID != c.Promise.BootID() || c.DB.Engine.State().Disk == api.Disk_DISK_DAMAGED)
		c.Parent.TookCopy()
		c.Parent.Changed()
		return c.Promise.Save()
	})
}

// accompany does what must go on while a copy is checked and put in place, which takes minutes for a large one. It passes
// on the engine's progress, and has the primary keep the log with which the copy is to be continued.
func (c *Catchup) accompany(taking *copying.Taking, installer engine.Installer) (stop func()) {
	over, progress := false, installer.Progress()
	repeat := func(step func()) {
		c.Sched.Go(func() {
			for ; !over && taking.Allowed() == nil; c.Sched.Sleep(c.Timing.Heartbeat()) {
				step()
			}
		})
	}
	repeat(func() {
		if now := installer.Progress(); now != progress {
			progress = now
			taking.Advanced()
		}
	})
	if primary := shard.Primary(c.Promise.Record()); primary != nil && taking.Fenced == nil && taking.LogIndex() > 0 {
		repeat(func() {
			peers, request := c.Receiver.Peers, &api.KeepLogRequest{Target: c.IdentityOf(primary), After: taking.LogIndex()}
			_ = peers.Call(primary, transport.Prompt, request, new(api.Empty), peers.BeginCall(0).Timeout) // it keeps some log anyway
		})
	}
	return func() { over = true }
}

// CopyProgress says how far the whole copy under way has got, or is nil. It does not yield.
func (c *Catchup) CopyProgress() *api.CopyProgress {
	if c.fromBackup != nil {
		return c.fromBackup.progress
	}
	if c.taking == nil || c.taking.Allowed() != nil {
		return nil
	}
	return c.taking.Progress()
}

// leftovers are the files that an interrupted copy may have left for the next, in this process or an earlier one.
type leftovers struct {
	// needlessSince is since when the replica has worked without another copy, or zero.
	needlessSince time.Time
	discarded     bool
}

// TendLeftovers discards such files once they fill the disk, or the replica has led or followed for a while. It does not yield.
func (c *Catchup) TendLeftovers(now time.Time, replicates bool) {
	l := &c.leftovers
	if l.discarded {
		return
	}
	if works := replicates && c.DB.Seen.Blocking(engine.Copy|engine.Serve) == ""; !works || l.needlessSince.IsZero() {
		l.needlessSince = now
	}
	if due := now.Sub(l.needlessSince) >= c.Timing.Source() || c.DB.Seen.Disk == api.Disk_DISK_FULL; due && c.restoring.Acquire(0) {
		l.discarded = true
		c.Sched.Go(func() {
			defer c.restoring.Release()
			c.discardCopy()
		})
	}
}

func (c *Catchup) discardCopy() { c.Report("discarding part of a copy", c.DB.Engine.DiscardCopy()) }
