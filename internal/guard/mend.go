package guard

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// confirmAttempts bounds how often one request confirms again because the last
// confirmation grew old before it could be used.
const confirmAttempts = 3

func (g *Guard) serveMend(from transport.Peer, request *api.MendRequest) (*api.Status, error) {
	peer := request.GetReseedFrom()
	var early *earlyConfirmation
	o := order{
		act: api.Act_ACT_MEND, from: from, change: request.GetChange(),
		meanwhile: func(gr grant, asked time.Time) { early = g.confirmEarly(gr, asked) },
		carryOut:  func(gr grant, asked time.Time) error { return g.mend(gr, asked, early) },
	}
	o.permit = func(promise *api.Promise) error {
		token, record := promise.GetToken(), promise.GetRecord()
		open := token.GetTerm() > record.GetTerm()
		switch {
		case open && token.GetSeq() == 0:
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "an announcement needs the record of term %s", shard.FormatTerm(token.GetTerm()))
		case peer == nil:
			return nil
		case peer.GetId() == g.id():
			return api.Refuse(api.Code_CODE_INVALID, "a replica can't be reseeded from itself")
		case open || record == nil:
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the log is left alone until term %s has a record", shard.FormatTerm(token.GetTerm()))
		case g.namedPrimary(record):
			return api.Refuse(api.Code_CODE_FORBIDDEN_CHANGE, "the running primary can't be reseeded")
		}
		return nil
	}
	if peer != nil {
		o.act, o.meanwhile, o.carryOut = api.Act_ACT_RESEED, nil, func(grant, time.Time) error { return g.beginReseed(peer) }
	}
	return g.obey(g.declaring(o))
}

// namedPrimary reports whether a record names this very run as its primary.
func (g *Guard) namedPrimary(record *api.Record) bool {
	return record.GetPrimary() == g.id() && shard.Synced(record, g.id(), g.promise.GetBootId())
}

// mend makes the replica what the record of its promised term says it is.
func (g *Guard) mend(gr grant, asked time.Time, early *earlyConfirmation) error {
	switch record := g.record(); {
	case record == nil || g.inOpenTerm():
		return g.exclusively(func() error { return g.check(gr) }, func() error {
			if g.lead != nil {
				return nil // a request under the same token brought the record meanwhile
			}
			return g.configureFollower(g.seen.settings.GetSource())
		})
	case g.namedPrimary(record):
		return g.exclusively(func() error { return g.check(gr) }, func() error { return g.promote(gr, asked) })
	default:
		return g.attach(gr, asked, early)
	}
}

func primarySettings() *api.Settings { return &api.Settings{Fetch: true, Apply: true, Ack: true} }

func (g *Guard) configureFollower(source string) error {
	if err := g.yieldSuspended(); err != nil {
		return err
	}
	return g.configure(&api.Settings{Fetch: true, Apply: true, Ack: true, ReadOnly: true, Source: source})
}

func (g *Guard) configure(settings *api.Settings) error {
	err := g.engine.Configure(settings)
	g.Changed()
	return err
}

// earlyConfirmation runs while its request's token is being made durable. Rule 2 asks only
// that its questions go out after the request arrived, and nothing is done on it until both have ended.
type earlyConfirmation struct {
	confirmed *confirmation
	why       error
	ended     bool
	// tentative is set if the other members may not have stored the record, so that a refusal settles nothing.
	tentative bool
	changed   sched.Signal
}

// confirmEarly returns nil unless the replica is to follow a record that it has stored already, or is proven in that record's term. A new
// record proves the members that it lists only once they have stored it, so an early question would otherwise find too few. It does not yield.
func (g *Guard) confirmEarly(gr grant, asked time.Time) *earlyConfirmation {
	record := g.record()
	stored, fenced := g.files.kept.GetRecord().GetTerm() == record.GetTerm(), g.promisedToRecord() && g.isProven()
	if record == nil || g.inOpenTerm() || g.namedPrimary(record) || !stored && !fenced {
		return nil
	}
	e := new(earlyConfirmation)
	e.tentative = !stored
	g.s.Go(func() {
		e.confirmed, e.why = g.confirm(record, asked, func() bool { return g.check(gr) == nil })
		e.ended = true
		e.changed.Broadcast()
	})
	return e
}

// attach points the replica at the record's primary if it can confirm it, and
// parks it if not.
func (g *Guard) attach(gr grant, asked time.Time, early *earlyConfirmation) error {
	record := g.record()
	confirm := func(first bool) (*confirmation, error) {
		// A refusal that came before a slow sync ended may be out of date.
		if first && early != nil && (!early.ended || early.why == nil) {
			sched.Until(g.s, &early.changed, sched.Forever, func() bool { return early.ended })
			if early.why == nil || !early.tentative || errors.Is(early.why, errCancelled) {
				return early.confirmed, early.why
			}
		}
		return g.confirm(record, asked, func() bool { return g.check(gr) == nil })
	}
	for attempt := 1; ; attempt++ {
		confirmed, why := confirm(attempt == 1)
		err := g.exclusively(func() error { return g.check(gr) }, func() error {
			if why == nil && !g.fresh(confirmed) {
				if why = errOldConfirmation; attempt < confirmAttempts {
					return why
				}
			}
			f := &g.following
			if why != nil {
				f.confirmed, f.unconfirmed, f.confirmable = nil, why.Error(), false
				return g.configureFollower("")
			}
			f.confirmed, f.unconfirmed, f.confirmable = confirmed, "", false
			return g.configureFollower(shard.Primary(record).GetDbAddr())
		})
		if !errors.Is(err, errOldConfirmation) {
			return err
		}
	}
}

// promote opens the promised term, once, and afterwards only puts the settings
// right while the replica still leads. The caller holds the work lock.
func (g *Guard) promote(gr grant, asked time.Time) error {
	record, right := g.record(), primarySettings()
	if g.promotedTerm == record.GetTerm() {
		if g.lead == nil || right.EqualVT(g.engine.State().Settings) {
			return nil
		}
		return g.configure(right)
	}
	if err := g.configure(right); err != nil {
		return err
	}
	if err := g.check(gr); err != nil {
		return err
	}
	g.promotedTerm, g.suspension = record.GetTerm(), suspension{}
	g.following.unconfirmed, g.following.confirmable = "", false
	g.intake.drop()
	// It leads from here, since an engine may take long to open its term, and
	// followers must not take that for failure.
	g.startLeading(record)
	g.trace(api.Act_ACT_PROMOTE, asked, nil, nil)
	if err := g.engine.Lead(record.GetTerm()); err != nil {
		g.endSuspension()
		g.stopLeading()
		return err
	}
	g.Changed()
	g.log.Info("promoted", "term", shard.FormatTerm(record.GetTerm()))
	return nil
}
