package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/confirm"
	"cellmend/internal/guard/database"
	"cellmend/internal/guard/leader"
	"cellmend/internal/guard/promise"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

func (g *Guard) serveMend(from transport.Peer, request *api.MendRequest) (*api.Status, error) {
	source := request.GetReseedFrom()
	var early *confirm.Early
	o := order{
		act: api.Act_ACT_MEND, from: from, change: request.GetChange(),
		meanwhile: func(gr promise.Grant, asked time.Time) { early = g.confirmer.BeginEarly(gr, asked) },
		carryOut: func(gr promise.Grant, asked time.Time) error {
			g.reporter.hearPause(request, asked)
			return g.mend(gr, asked, early)
		},
	}
	o.permit = func(next *api.Promise) error {
		token, record := next.GetToken(), next.GetRecord()
		open, term := token.GetTerm() > record.GetTerm(), shard.FormatTerm(token.GetTerm())
		switch {
		case open && token.GetSeq() == 0:
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "an announcement needs the record of term %s", term)
		case source == nil:
			return nil
		case source.GetId() == g.ID():
			return api.Refuse(api.Code_CODE_INVALID, "a replica can't be reseeded from itself")
		case open || record == nil:
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the log is left alone until term %s has a record", term)
		case g.promise.NamedPrimary(record):
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the running primary can't be reseeded")
		}
		return nil
	}
	if source != nil {
		o.act, o.meanwhile = api.Act_ACT_RESEED, nil
		o.carryOut = func(promise.Grant, time.Time) error { return g.catchup.BeginReseed(source, request.GetSoundReplicas()) }
	}
	return g.obey(g.declaring(o))
}

// mend makes the replica what the record of its promised term says it is.
func (g *Guard) mend(gr promise.Grant, asked time.Time, early *confirm.Early) error {
	switch record := g.promise.Record(); {
	case record == nil || g.promise.InOpenTerm():
		return g.db.Under(gr, func() error {
			if g.leader != nil {
				return nil // a request under the same token brought the record meanwhile
			}
			return g.db.ConfigureFollower(g.db.Seen.Settings.GetSource())
		})
	case g.promise.NamedPrimary(record):
		return g.db.Under(gr, func() error { return g.promote(gr, asked) })
	default:
		return g.follower.Attach(gr, asked, early)
	}
}

// promote opens the promised term, once. Afterwards it only puts the settings right, or restarts
// a server that has crashed, while the replica still leads. The caller holds the work lock.
func (g *Guard) promote(gr promise.Grant, asked time.Time) error {
	record, right := g.promise.Record(), database.PrimarySettings()
	if g.promotedTerm == record.GetTerm() {
		state := g.db.Engine.State()
		if g.leader == nil || right.EqualVT(state.Settings) {
			return nil
		}
		if g.leader.LogMoved(state.Positions()); state.Restartable && g.leader.LogWhole() {
			g.Log.Warn("the database's server has stopped, and is started again in the same term")
			defer g.Changed()
			return g.db.Features.Restarter.RestartServer(record.GetTerm())
		}
		return g.db.Configure(right)
	}
	if err := g.db.Configure(right); err != nil {
		return err
	}
	if err := g.promise.Check(gr); err != nil {
		return err
	}
	g.promotedTerm = record.GetTerm()
	g.db.Resume()
	g.follower.Promoted()
	// It leads from here, since an engine may take long to open its term, and
	// followers must not take that for failure.
	g.leader = leader.Start(g.leaderParts(), record)
	g.reporter.publish()
	g.promise.Trace(api.Act_ACT_PROMOTE, asked, nil, nil)
	if err := g.db.Engine.Lead(record.GetTerm()); err != nil {
		g.db.EndSuspension()
		g.stopLeading()
		return err
	}
	g.Changed()
	g.Log.Info("promoted", "term", shard.FormatTerm(record.GetTerm()))
	return nil
}

// stopLeading acknowledges nothing more from this instant, and then stops the engine. It does not yield.
func (g *Guard) stopLeading() {
	if l := g.leader; l != nil {
		g.leader = nil
		l.Stop()
		g.db.SettleLater()
	}
}
