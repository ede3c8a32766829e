package guard

import (
	"fmt"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// boot reads what earlier runs left, decides whether this one is proven, and
// makes its boot id durable.
func (g *Guard) boot() error {
	if g.opts.PromiseMade {
		if err := CheckPromiseFiles(g.opts.Host, g.opts.PromiseDir); err != nil {
			return err
		}
	}
	hosts, err := ReadPromise(g.opts.Host, g.opts.PromiseDir)
	if err != nil {
		return err
	}
	state, err := g.files.open(g.opts)
	if err != nil {
		return err
	}
	for _, found := range []*api.Promise{hosts, state.GetPromise()} {
		if found.GetIdentity() == nil {
			continue
		}
		if err := shard.CheckIdentity(found.GetIdentity(), g.opts.Identity); err != nil {
			return fmt.Errorf("the files in %s or %s are another replica's: %w", g.opts.DataDir, g.opts.PromiseDir, err)
		}
	}
	last, err := g.witness.open(g.opts)
	if err != nil {
		return err
	}
	if g.engine, err = g.opts.Engine(g); err != nil {
		return err
	}
	g.features = g.engine.Features()

	data := g.engine.State()
	empty := data.Durable == shard.Position{}
	// With no state beside it, a log could be any shard's.
	nameless := state == nil && !empty
	g.damaged = data.Disk == api.Disk_DISK_DAMAGED || !empty && state.GetDamaged() || nameless
	behind := data.Durable.Before(last.position) || shard.CompareTokens(state.GetPromise().GetToken(), last.token()) < 0
	// This comes before the witness is written again, which erases the evidence.
	if keeper := g.features.FileKeeper; keeper != nil && behind && !empty && !g.damaged {
		if err := keeper.DistrustFiles("its disk has gone backward, and its files may be of different ages"); err != nil {
			return err
		}
		data = g.engine.State()
	}
	g.promise = merge(hosts, state.GetPromise())
	g.lost = empty || g.damaged || behind || state.GetLostData() || last.lost
	g.proven, g.unbroken = last.proven && !g.lost, last.unbroken && !behind && !g.damaged
	g.waiverServed = state.GetWaiverServed()
	g.promise.Identity, g.promise.BootId = g.opts.Identity, g.newBootID()
	g.files.kept = g.promise
	g.files.startedByRepair = !g.opts.ByHand && shard.CompareTokens(g.promise.GetToken(), g.files.lastAccepted) > 0
	g.seen, g.progressed = factsOf(data), g.s.Now()
	if err := g.saveBoot(); err != nil {
		return err
	}
	g.publish()
	g.Changed() // the engine may have found damage during the save
	g.log.Info("booted", "proven", g.proven, "lost_data", g.lost, "position", data.Durable, "token", shard.FormatToken(g.promise.GetToken()))
	return nil
}

// finishStart points a follower at its primary, as a mend under the token of its start would,
// so that a start needs no second visit. It does not yield.
//
// It is for a run that a repair started. One that an administrator started may be held, and waits for an agent.
func (g *Guard) finishStart(asked time.Time) {
	record := g.record()
	if !g.files.startedByRepair || g.lost || record == nil || !g.promisedToRecord() || record.GetPrimary() == g.id() || g.waived() {
		return
	}
	gr := g.grant()
	g.following.suspended++
	g.s.Go(func() {
		g.report("attaching to the primary", g.attach(gr, asked, nil))
		g.endChange()
	})
}

// saveBoot makes the boot id durable, and then looks at the host's file again.
// A token for the run before may have been written meanwhile; the host looks
// again after its own write, so one of the two sees the other's.
func (g *Guard) saveBoot() error {
	for {
		// A full data disk leaves a replica that says so, which beats none.
		if err := g.save(); err != nil && (g.files.inHost == nil || !g.files.full) {
			return err
		}
		if err := g.updateWitness(); err != nil {
			return err
		}
		hosts, err := ReadPromise(g.opts.Host, g.opts.PromiseDir)
		if err != nil {
			return err
		}
		merged := merge(g.promise, hosts)
		if merged.EqualVT(g.promise) {
			return nil
		}
		g.promise, g.files.kept = merged, merged
	}
}

// newBootID is never 0, which stands for a replica that has never run.
func (g *Guard) newBootID() uint64 { return g.s.Rand().Uint64() | 1 }

// reboot makes this a new, unproven run, so that no answer or record about the
// one before can vouch for it. The caller saves.
func (g *Guard) reboot() {
	g.proven, g.unbroken, g.following.bench, g.following.strandedBy = false, false, nil, 0
	g.promise = &api.Promise{Identity: g.opts.Identity, Token: g.promise.GetToken(), Record: g.record(), BootId: g.newBootID()}
	g.endSuspension()
	g.stopLeading()
	g.trace(api.Act_ACT_BOOT, g.s.Now(), nil, nil)
	g.restartFollowing()
}

// foundDamage gives up the data until a whole copy replaces it.
func (g *Guard) foundDamage(why string) {
	if g.damaged {
		return
	}
	g.log.Error("the disk is damaged", "why", why)
	g.damaged = true
	g.startOver()
}

// startOver begins a new run that is known to have lost data. It does not yield.
func (g *Guard) startOver() {
	g.lost = true
	g.reboot()
	// The witness goes first, since the disk may never answer.
	g.s.Go(func() { g.report("updating the witness", g.updateWitness()) })
	g.saveLater()
}

// prove marks the replica proven. It counts once a save has reached the witness.
func (g *Guard) prove() { g.proven, g.lost, g.unbroken = true, false, false }

// isProven is the flag that others are told.
func (g *Guard) isProven() bool { return g.proven && g.witness.kept.proven }

// adopt takes a record from a peer's answer, if it is newer.
func (g *Guard) adopt(record *api.Record) {
	if record.GetTerm() <= g.record().GetTerm() || record.GetShard() != g.opts.Identity.GetShard() {
		return
	}
	g.setPromise(merge(g.promise, &api.Promise{Record: record}))
	g.saveLater()
}

// setPromise binds the replica to a promise at once: it stops whatever the
// promise rules out, and does not yield.
func (g *Guard) setPromise(promise *api.Promise) {
	newRecord := promise.GetRecord().GetTerm() > g.record().GetTerm()
	samePrimary := promise.GetRecord().GetPrimary() == g.record().GetPrimary()
	g.promise = promise
	if g.lead != nil && max(g.term(), g.record().GetTerm()) > g.lead.term {
		g.stopLeading()
	}
	if newRecord {
		if !g.namedPrimary(g.record()) {
			g.endSuspension()
		}
		g.contact, g.port = contact{}, g.port.inNewTerm(samePrimary)
		g.forgetPrimary()
		g.waiverServed = g.waiverServed && g.listedAsWaived()
		f := &g.following
		f.trimmed, f.confirmable, f.backlogged, f.commit, f.stamp, f.bench, f.strandedBy = false, false, false, 0, stamp{}, nil, 0
		if shard.Synced(g.record(), g.id(), promise.GetBootId()) {
			g.prove()
		}
	}
	g.restartFollowing()
}

// report logs the failure of work that no request waits for.
func (g *Guard) report(doing string, err error) {
	if err != nil {
		g.log.Warn(doing+" failed", "error", err)
	}
}
