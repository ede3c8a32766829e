package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/database"
	"cellmend/internal/shard"
)

// boot reads what earlier runs left, decides whether this one is proven, and
// makes its boot id durable.
func (g *Guard) boot(opts Options) error {
	past, err := g.promise.Open(opts.PromiseMade)
	if err != nil {
		return err
	}
	if err := g.db.Open(opts.Engine, g); err != nil {
		return err
	}
	data := g.db.Engine.State()
	// The files are distrusted before the witness is written again, which erases the evidence.
	if keeper := g.db.Features.FileKeeper; g.promise.Recover(past, data) && keeper != nil {
		if err := keeper.DistrustFiles("its disk has gone backward, and its files may be of different ages"); err != nil {
			return err
		}
		data = g.db.Engine.State()
	}
	g.db.Seen = database.FactsOf(data)
	g.catchup.Start()
	if err := g.promise.SaveBoot(); err != nil {
		return err
	}
	g.reporter.publish()
	g.Changed() // the engine may have found damage during the save
	g.Log.Info("booted", "proven", g.promise.MarkedProven(), "lost_data", g.promise.Lost(),
		"position", data.Durable, "token", shard.FormatToken(g.promise.Token()))
	return nil
}

// finishStart points a follower at its primary, as a mend under the token of its start would,
// so that a start needs no second visit. It does not yield.
//
// It is for a run that a repair started. One that an administrator started may be held, and waits for an agent.
func (g *Guard) finishStart(asked time.Time) {
	record := g.promise.Record()
	follows := record != nil && g.promise.PromisedToRecord() && record.GetPrimary() != g.ID()
	if !follows || g.promise.Lost() || g.promise.Waived() {
		return
	}
	gr := g.promise.Grant()
	g.follower.Pause()
	g.Sched.Go(func() {
		g.Report("attaching to the primary", g.follower.Attach(gr, asked, nil))
		g.endChange()
	})
}

// reboot makes this a new, unproven run within the same process. The caller saves.
func (g *Guard) reboot() {
	g.promise.NewRun()
	g.notes.Forget()
	g.db.EndSuspension()
	g.stopLeading()
	g.promise.Trace(api.Act_ACT_BOOT, g.Sched.Now(), nil, nil)
	g.follower.Restart()
}

// foundDamage gives up the data until a whole copy replaces it.
func (g *Guard) foundDamage(why string) {
	if g.promise.Damaged() {
		return
	}
	g.Log.Error("the disk is damaged", "why", why)
	g.promise.MarkDamaged()
	g.startOver()
}

// reverted makes this a new run that is known to have lost data. If it wrote the
// end of its own log, it may have written those positions twice, and no other
// log can be compared with it any more.
func (g *Guard) reverted(evidence string) {
	why := "the machine was reverted to a snapshot: " + evidence
	if !g.promise.Damaged() && g.promotedTerm > 0 && g.db.Engine.State().End.Term == g.promotedTerm {
		g.foundDamage(why)
		return
	}
	g.Log.Error("data was lost", "why", why)
	g.startOver()
}

// startOver begins a new run that is known to have lost data. It does not yield.
func (g *Guard) startOver() {
	g.promise.MarkLost()
	g.reboot()
	// The witness goes first, since the disk may never answer.
	g.Sched.Go(func() { g.Report("updating the witness", g.promise.UpdateWitness()) })
	g.promise.SaveLater()
}
