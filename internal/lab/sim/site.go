package sim

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/store"
)

// Fenced and Kept are the checks on a region that returns: it soon takes no
// write and no lock, and every write that it acknowledged can still be read somewhere.
const (
	FencedOff Check = "fenced"
	Kept      Check = "kept"
)

// The states that the loss of a region reaches.
const (
	SitePromoted State = "a site promoted"
	OldRegionLed State = "a lost region went through terms of its own"
	StoreLeft    State = "a global store left behind"
	DataSetAside State = "an abandoned log set aside"
)

// fencedWithin is how soon a region that is back must have been fenced, and keptFor how long it must then stay so.
const (
	fencedWithin = 8 * time.Second
	keptFor      = 3 * time.Second
)

// SiteLoss is the story of a scenario that loses the cohort's region. The scenario's events are timed from the promotion.
type SiteLoss struct {
	// PowerOff stops the region. Otherwise it is only cut off, and goes on taking stray writes.
	PowerOff bool
	// KeepsStore leaves it the global store, so the site restores a backup. With Reopens, it reopens that store long after the promotion.
	KeepsStore, Reopens bool
	// Replaces has it replace every member meanwhile, and NoAgents has it return without its agents.
	Replaces, NoAgents bool
	// LosesStoreAgain empties the site's global store before the move back.
	LosesStoreAgain bool
	// Renews replaces a replica in each region before the move back, and Twice then loses the region again.
	Renews, Twice bool
}

func siteScenario(seed uint64) Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x517e))}
	sometimes := func() bool { return g.IntN(3) == 0 }
	g.Seed, g.Shape = seed, Shape{
		Cohort: oneOf(g.Rand, "abc", "abc", "aabc"), Observers: oneOf(g.Rand, "dd", "de", "dde", "def"), FarCells: "def", K: 1,
		Agents: oneOf(g.Rand, 1, 2), Spares: true, Latency: oneOf(g.Rand, 0, g.between(time.Millisecond, 60*time.Millisecond)),
		SyncTime: oneOf(g.Rand, 0, 0, g.between(time.Millisecond, 30*time.Millisecond)),
	}
	loss := &SiteLoss{PowerOff: sometimes(), KeepsStore: !sometimes(), Reopens: !sometimes(), LosesStoreAgain: g.IntN(6) == 0}
	loss.Replaces = !loss.PowerOff && loss.KeepsStore && sometimes()
	loss.NoAgents = !loss.PowerOff && !loss.Replaces && sometimes()
	for range g.IntN(3) {
		action := oneOf(g.Rand, KillAgent, KillAgent, PauseAgent, CutAgent, Kill, Restart, Reboot, Pause, GlobalOutage, LateWrite, Delay, Repeat, Drop)
		g.add(Event{Aim: g.step(), Skip: oneOf(g.Rand, 0, 0, 1, 2, 3), Action: action, Target: Involved})
	}
	loss.Renews, loss.Twice = sometimes(), !loss.Replaces && g.IntN(6) == 0
	g.Loss = loss
	return g.Scenario
}

// disaster plays a SiteLoss.
type disaster struct {
	*simShard
	SiteLoss
	site, home *api.Region
	// left is the global store that the lost region keeps, or nil.
	left *simStore
	// forks counts the promotions before this one.
	forks int
	// strays is set while stray writes reach the lost region.
	strays bool
	// lostAt is when the region was last lost, which may be a failover later than lose began.
	lostAt time.Duration
}

func newDisaster(sh *simShard, loss SiteLoss) *disaster {
	regions := sh.nearAndFar()
	return &disaster{simShard: sh, SiteLoss: loss, home: regions[0], site: regions[1], forks: len(sh.judge.newest().GetForks())}
}

func (sh *simShard) loseRegion(s Scenario) {
	sh.loseRegionOnce(s)
	if s.Loss.Twice && sh.verdict.result.Violation == nil {
		// The lost region's operator may have taken the site's cells out of the fleet, and `apply` lists them again.
		sh.world.Do(sh.operator, func() { _ = sh.admin().ListCells() }) // with no list, the next promotion fails
		sh.loseRegionOnce(s)
	}
}

func (sh *simShard) loseRegionOnce(s Scenario) {
	d := newDisaster(sh, *s.Loss)
	sh.load.start(requestEvery)
	sh.await(Setup, recoverWithin, sh.unhealthy)
	sh.run(3 * time.Second) // for the cells to remember the global store
	heal := d.lose()
	for _, e := range s.Events {
		sh.schedule(e)
	}
	if d.promote() {
		d.goOnApart()
		heal()
		d.checkFenced()
		d.rejoin()
		d.moveBack()
		sh.calm()
		sh.recovers()
		d.checkKept()
	}
}

func (d *disaster) atHome(c *cell) bool { return slices.Contains(d.home.GetCells(), c.name) }

func (f *fleet) agentsIn(region *api.Region) []*agentNode {
	return slices.DeleteFunc(slices.Clone(f.agents), func(a *agentNode) bool { return !slices.Contains(region.GetCells(), a.cell.name) })
}

func (d *disaster) restartAgents(region *api.Region) {
	for _, a := range d.agentsIn(region) {
		a.process.Stop()
		a.leftStore = nil
		a.start()
	}
}

// lose takes the region away, and has the operator restore the global store if that went with it.
func (d *disaster) lose() (heal func()) {
	backup := d.global.Snapshot()
	if d.world.Rand().IntN(2) == 0 {
		d.primary().stop() // so the backup is old, and the site may have missed a term
		d.run(time.Duration(d.world.Rand().IntN(500)) * time.Millisecond)
	}
	d.lostAt = d.world.Elapsed()
	d.judge.notef("FAULT the region is lost: %+v", d.SiteLoss)
	if d.KeepsStore {
		d.left, d.global = d.global, newStore(d.world)
		d.global.addr = fmt.Sprint("site:", d.forks)
		d.left.OnWrite(d.leftWrite)
		d.goingBack(nil)
		d.global.Restore(backup)
		d.watchGlobal()
		for _, a := range d.agentsIn(d.home) {
			a.leftStore = d.left
		}
		d.restartAgents(d.site)
	}
	mend, powerOn := d.cutCells(d.atHome, 0), func() {}
	if d.PowerOff {
		powerOn = d.powerOffCells(d.atHome)
	}
	d.run(time.Duration(d.world.Rand().IntN(3000)) * time.Millisecond)
	d.load.closed, d.strays = d.atHome, true
	d.stray()
	return func() {
		d.judge.notef("the region returns")
		mend()
		powerOn()
	}
}

// leftWrite notes the terms that the lost region gives out. Rule 4 holds for them, but they are in no order with the site's.
func (d *disaster) leftWrite(_ int64, events []store.Event) {
	for _, event := range events {
		switch w := store.Describe(event); {
		case w.Kind == store.WroteLock:
			d.judge.holders[w.Term] = w.Holder
		case w.Kind != store.WroteRecord || d.judge.recordOf(w.Record.GetTerm()) != nil:
		case len(w.Record.GetForks()) > d.forks:
			d.judge.fail(P4, "the store that was left behind committed term %s of the site's history", shard.FormatTerm(w.Record.GetTerm()))
		default:
			d.judge.notef("COMMIT in the lost region, term %s: primary %s", shard.FormatTerm(w.Record.GetTerm()), w.Record.GetPrimary())
			d.judge.reached(OldRegionLed)
			d.judge.apart = append(d.judge.apart, w.Record)
		}
	}
}

// leadersAtHome lists the lost region's replicas that take writes.
func (d *disaster) leadersAtHome() []*replica {
	return slices.DeleteFunc(d.present(), func(r *replica) bool { return !d.atHome(r.machine.cell) || !r.status().GetLeading() })
}

// stray stands for the clients that the operator has overlooked. They make the lost region's log the longer one.
func (d *disaster) stray() {
	for _, r := range d.leadersAtHome() {
		db := r.engine.DB
		r.process.Go(func() { db.Do(command.Request{Op: command.Set, Key: []byte("stray"), Value: []byte("1")}) })
	}
	if d.strays {
		d.world.After(requestEvery, d.stray)
	}
}

// insist has the operator run a command again and again, through any agent, until it has had its effect.
func (d *disaster) insist(region *api.Region, what string, done func() bool, run func(*agent.Agent) (*api.Repair, error)) bool {
	var next time.Duration
	return d.await(Recovery, recoverWithin, func() string {
		if done() {
			return ""
		}
		if a := oneOf(d.world.Rand(), d.agentsIn(region)...); d.world.Elapsed() >= next && a.agent != nil {
			next = d.world.Elapsed() + 5*time.Second
			a.command(run)
		}
		return "the shard has not " + what
	})
}

func (d *disaster) promote() bool {
	promoted := func() bool { return d.judge.newest().GetSite() != nil && d.primary().status().GetServing() }
	return d.insist(d.site, "been promoted", promoted, func(a *agent.Agent) (*api.Repair, error) {
		return d.promoteSite(a, d.site, d.home, 0)
	})
}

// promoteSite does what `cellmend region promote` does for the first shard.
func (sh *simShard) promoteSite(a *agent.Agent, site, lost *api.Region, thought time.Duration) (*api.Repair, error) {
	survey, err := a.Sites().Survey(&api.SiteRequest{Site: site, Lost: lost})
	if err != nil || len(survey.GetShards()) == 0 || survey.GetShards()[0].GetState() != api.SiteState_SITE_STATE_PROMOTABLE {
		return nil, fmt.Errorf("the survey found %v", survey)
	}
	shown := survey.GetShards()[0]
	sh.judge.show(a, showing{cause: shard.PromotedCause, waiver: shown.GetWaiver(), lossless: shown.GetLossless()})
	if thought > 0 {
		a.Sched.Sleep(thought)
	}
	request := &api.PromoteRequest{Shard: firstShard, Site: site, Lost: lost, Waiver: shown.GetWaiver(), Lossless: shown.GetLossless()}
	if request.Era, err = a.Global.BeginEra(); err != nil {
		return nil, err
	}
	return a.Sites().Promote(request, operatorName)
}

// promoted notes what a promotion does not excuse: whatever is on the disk of a member of the new cohort.
func (j *judge) promoted(old, record *api.Record) {
	j.reached(SitePromoted)
	j.excuseAllBut(old, record, func(id string) bool { return shard.Member(record, id) != nil })
}

// goOnApart has a region that is only cut off make its history as hard to beat as it can.
func (d *disaster) goOnApart() {
	failOver := func() {
		for _, r := range d.leadersAtHome() {
			r.stop()
		}
		d.run(3 * time.Second)
	}
	if d.left != nil && !d.PowerOff {
		failOver()
		if d.Replaces {
			d.replaceAtHome()
		}
		if d.Reopens {
			d.reopenAtHome()
			failOver()
		}
	}
	d.run(time.Second)
	for _, a := range d.agentsIn(d.home) {
		if d.NoAgents {
			a.process.Stop()
		}
	}
}

func (d *disaster) replaceAtHome() {
	for _, r := range d.present() {
		if d.atHome(r.machine.cell) {
			d.replace(r)
		}
	}
}

// reopenAtHome has an operator there reopen the store with a clock that is a day ahead, and drop the site's cells, so that term changes go on.
func (d *disaster) reopenAtHome() {
	p := d.world.NewProcess()
	p.StepClock(24 * time.Hour)
	stores := d.cellStores(p, operatorName)
	for _, name := range d.site.GetCells() {
		delete(stores, name)
	}
	admin := store.NewAdmin(p, fleetName, d.left.client(p, operatorName), stores)
	p.Go(func() {
		if _, err := admin.Reopen(""); err != nil || admin.ListCells() != nil {
			d.judge.fail(Setup, "the lost region's store was not reopened: %v", err)
		}
	})
	d.run(4 * time.Second)
}

func (d *disaster) checkFenced() {
	unfenced := func() string {
		for _, r := range d.leadersAtHome() {
			return r.id() + " still leads in the lost region"
		}
		for _, a := range d.agentsIn(d.home) {
			if d.left != nil && !a.process.Stopped() && a.agent.Global.Health().GetUp() {
				return a.name + " still uses the store that was left behind"
			}
		}
		return ""
	}
	d.calm()
	d.calmed = false
	d.run(fencedWithin)
	for end := d.world.Elapsed() + keptFor; d.world.Elapsed() < end && d.await(FencedOff, 0, unfenced); {
		d.run(lookEvery)
	}
	d.strays = false
}

// rejoin gives the region's agents the present configuration, and has `apply` place any members that it has lost.
func (d *disaster) rejoin() {
	if d.left != nil {
		d.judge.reached(StoreLeft)
	}
	d.restartAgents(d.home)
	d.load.closed = nil
	if d.LosesStoreAgain {
		d.goingBack(nil)
		d.global.Empty()
	}
	if !d.Replaces {
		return
	}
	spec := d.spec.CloneVT()
	spec.Revision, spec.Generation = spec.Revision+1, spec.Generation+1
	d.world.Do(d.operator, func() {
		for i, m := range spec.GetCohort() {
			if old := d.replica(m.GetId()); old.retired {
				placed, _ := d.place(old.machine, m.GetId()+"-new", false, spec.GetGeneration()) // one that failed would keep the shard away
				spec.Cohort[i] = placed.GetMember()
			}
		}
	})
	d.applySpec(spec)
	d.run(repairWithin / 2) // agents must not carry that spec out by themselves
}

func (d *disaster) renew() {
	for _, home := range []bool{false, true} {
		d.run(repairWithin / 3)
		r := oneOf(d.world.Rand(), slices.DeleteFunc(d.present(), func(r *replica) bool { return d.atHome(r.machine.cell) != home })...)
		d.replace(r)
	}
}

func (d *disaster) replace(r *replica) {
	r.machine.cell.agents[0].command(func(a *agent.Agent) (*api.Repair, error) { return a.Replace(r.id(), operatorName) })
	d.run(5 * time.Second)
}

func (d *disaster) moveBack() {
	if d.run(3 * time.Second); d.Renews {
		d.renew()
	}
	if d.judge.newest().GetSite() == nil {
		d.judge.fail(Orders, "the shard left its site before an operator moved it back")
	}
	d.insist(oneOf(d.world.Rand(), d.home, d.site), "moved back", func() bool { return d.judge.newest().GetSite() == nil },
		func(a *agent.Agent) (*api.Repair, error) { return a.Sites().MoveBack(firstShard, operatorName) })
}

// checkKept opens the data that hosts have set aside, and looks there for each acknowledged entry that the shard lacks.
func (d *disaster) checkKept() {
	if d.verdict.result.Violation != nil {
		return
	}
	logs := []opening{d.judge.openings[len(d.judge.openings)-1]}
	for _, r := range d.replicas {
		logs = append(logs, d.keptBy(r)...)
	}
	for _, p := range d.judge.committed {
		if p.Term < logs[0].term && !slices.ContainsFunc(logs, func(log opening) bool { return log.holds(p) }) {
			d.judge.fail(Kept, "entry %v was acknowledged, and is neither in the shard nor in any data that was set aside", p)
		}
	}
}

func (d *disaster) keptBy(r *replica) (logs []opening) {
	reader := d.world.NewProcess()
	defer reader.Stop()
	d.world.Do(reader, func() {
		data, layout := r.data.Mount(reader), r.machine.layout
		dirs, _ := data.List(layout.Retired()) // there may be none
		for i := range dirs {
			dirs[i] = filepath.Join(layout.Retired(), dirs[i])
			d.judge.reached(DataSetAside)
		}
		if r.retired {
			dirs = append(dirs, layout.DataDir(r.id())) // its data is on a disk of its own here, and stays in place
		}
		for _, dir := range dirs {
			if db, err := simdb.Open(reader, data, dir, noGuard{}, simdb.Tiny()); err == nil {
				logs = append(logs, opening{terms: db.State().Terms, end: db.State().End})
			}
		}
	})
	return logs
}

// noGuard stands in for the guard of a database that is only opened.
type noGuard struct{ engine.Gate }

func (noGuard) Changed() {}
