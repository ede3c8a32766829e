package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/shard"
)

type step struct {
	title string
	tell  func(context.Context) error
}

func (s *story) steps() []step {
	return []step{
		{"The global store goes down, and followers break in every cell.", s.breakFollowers},
		{"A primary is killed. A failover needs the global lock, so it waits.", s.killPrimary},
		{"The global store returns.", s.restoreStore},
		{"The repair that was held up in step 1 arrives.", s.deliverStale},
		{"Every acknowledged write is read back.", s.readBack},
	}
}

// breakage is one way to break a follower.
type breakage struct {
	told  string
	fault lab.Fault
}

func setting(name, value string) lab.Fault {
	return lab.Fault{Action: lab.Set, Setting: name, Value: value}
}

func breakages() []breakage {
	return []breakage{
		{"stops fetching", setting("fetch", "no")},
		{"stops applying", setting("apply", "no")},
		{"stops acknowledging", setting("ack", "no")},
		{"is made writable", setting("read-only", "no")},
		{"loses its source", setting("source", "none")},
		{"is killed", lab.Fault{Action: lab.Kill}},
		{"loses power", lab.Fault{Action: lab.PowerLoss}},
		{"has its disk emptied", lab.Fault{Action: lab.DiskEmpty}},
	}
}

func (s *story) inject(ctx context.Context, fault lab.Fault, target string) (lab.Injection, error) {
	fault.Targets = []string{target}
	return s.lab.Inject(ctx, fault)
}

func (s *story) breakFollowers(ctx context.Context) error {
	outage, err := s.inject(ctx, lab.Fault{Action: lab.Kill}, string(lab.GlobalStore))
	if err != nil {
		return err
	}
	s.outage = outage.ID
	s.say("All %d members of the global store are killed.", len(outage.Hit))
	followers, err := s.lab.Processes(ctx, "fleet/follower")
	if err != nil {
		return err
	}
	// Each fault gets a shard of its own, and the cells take turns.
	take := func(cell string) (lab.Process, error) {
		i := slices.IndexFunc(followers, func(p lab.Process) bool { return p.Cell == cell })
		if i < 0 {
			return lab.Process{}, fmt.Errorf("cell %s has too few followers", cell)
		}
		taken := followers[i]
		followers = slices.DeleteFunc(followers, func(p lab.Process) bool { return p.Shard == taken.Shard })
		return taken, nil
	}
	cells := s.lab.Cells()
	if s.follower, err = take(cells[0]); err != nil {
		return err
	}
	for n, b := range breakages() {
		follower, err := take(cells[n%len(cells)])
		if err != nil {
			return err
		}
		took, repair, err := s.breakFollower(ctx, follower, b.fault)
		if err != nil {
			return fmt.Errorf("%s %s: %w", follower.Name, b.told, err)
		}
		s.say("%s %-21s healthy after %6s, by %s under cell %s's lock", follower.Name, b.told, short(took), repair.GetAgent(), repair.GetCell())
	}
	return s.holdUpRepair(ctx)
}

// breakFollower returns how long a follower took to be healthy again, and the repair that did it.
func (s *story) breakFollower(ctx context.Context, follower lab.Process, fault lab.Fault) (time.Duration, *api.Repair, error) {
	injection, err := s.inject(ctx, fault, follower.Name)
	if err != nil {
		return 0, nil, err
	}
	if err := s.awaitFollowing(ctx, follower); err != nil {
		return 0, nil, err
	}
	took := time.Since(injection.At)
	repair, err := s.awaitRepair(ctx, follower.Name, injection.At, "cell")
	return took, repair, err
}

// awaitFollowing waits until a replica has the right settings, follows, and has
// applied a write that is sent only now.
func (s *story) awaitFollowing(ctx context.Context, follower lab.Process) error {
	key, err := s.writeTo(ctx, follower.Shard)
	if err != nil {
		return err
	}
	return await(ctx, follower.Name+" to follow", func() error {
		status, err := s.probe.Status(ctx, follower)
		if err != nil {
			return err
		}
		if !lab.Healthy(status) || status.GetLeading() {
			return fmt.Errorf("its status is %v", status)
		}
		value, err := s.probe.Do(ctx, follower, "LOCALGET", key)
		if err == nil && value != valueOf(key) {
			err = errors.New("it has not applied a new write")
		}
		return err
	})
}

// writeTo returns a new key, once the shard has acknowledged it.
func (s *story) writeTo(ctx context.Context, name string) (string, error) {
	key := keyIn(name, fmt.Sprint("probe-", time.Now().UnixNano()))
	return key, await(ctx, name+" to take a write", func() error {
		err := s.client.Set(ctx, key, valueOf(key))
		s.load.record(name, key, err)
		return err
	})
}

// awaitRepair returns the latest repair in the history since a time, which must have held the given lock.
func (s *story) awaitRepair(ctx context.Context, about string, since time.Time, lock string) (repair *api.Repair, err error) {
	err = await(ctx, "the history to show the repair of "+about, func() error {
		history, err := s.operator.History(ctx, &api.HistoryRequest{About: about, AfterUnixNs: since.UnixNano()})
		for _, r := range history.GetRepairs() {
			if r.GetError() == "" && r.GetLock() == lock {
				repair = r
			}
		}
		if repair == nil {
			return errors.Join(fmt.Errorf("it has none that succeeded under a %s lock, among %v", lock, history.GetRepairs()), err)
		}
		return nil
	})
	return repair, err
}

// holdUpRepair keeps one repair's request in the network, for step 4.
func (s *story) holdUpRepair(ctx context.Context) error {
	late := lab.Fault{Action: lab.Late, Method: "MendRequest", Peers: []string{s.follower.Name}, Count: 1}
	injection, err := s.inject(ctx, late, s.follower.Cell+"/agent")
	if err != nil {
		return err
	}
	s.victim, s.stale = s.follower.Shard, injection.ID
	took, _, err := s.breakFollower(ctx, s.follower, setting("fetch", "no"))
	if err != nil {
		return err
	}
	s.say("%s stops fetching, and its repair is held up in the network. A second try heals it after %s.", s.follower.Name, short(took))
	return nil
}

// killPrimaryOf returns the primary that it killed, its term, and when.
func (s *story) killPrimaryOf(ctx context.Context, name string) (lab.Process, uint64, time.Time, error) {
	record, err := s.probe.Record(ctx, name)
	if err != nil {
		return lab.Process{}, 0, time.Time{}, err
	}
	primary, err := s.lab.Processes(ctx, record.GetPrimary())
	if err != nil {
		return lab.Process{}, 0, time.Time{}, err
	}
	injection, err := s.inject(ctx, lab.Fault{Action: lab.Kill}, record.GetPrimary())
	return primary[0], record.GetTerm(), injection.At, err
}

func (s *story) killPrimary(ctx context.Context) (err error) {
	if s.primary, s.oldTerm, _, err = s.killPrimaryOf(ctx, s.victim); err != nil {
		return err
	}
	s.say("%s, the primary of %s in term %s, is killed.", s.primary.Name, s.victim, shard.FormatTerm(s.oldTerm))
	before := s.load.counts()
	err = await(ctx, "the failover to wait for the global store", func() error {
		overview, err := s.operator.Overview(ctx, false)
		for _, open := range overview.GetFaults() {
			if f := open.GetFault(); f.GetShard() == s.victim && f.GetScope() == api.Scope_SCOPE_SHARD && f.GetWait() == api.Wait_WAIT_GLOBAL_STORE {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("the open faults are %v", overview.GetFaults()), err)
	})
	if err := errors.Join(err, rest(ctx, 2*time.Second)); err != nil {
		return err
	}
	faults, err := s.lab.Command(ctx, "faults").Output()
	if err != nil {
		return fmt.Errorf("cellmend faults: %w", err)
	}
	s.say("$ cellmend faults")
	for line := range strings.Lines(strings.TrimSpace(string(faults))) {
		s.say("%s", strings.TrimRight("  "+line, " \n"))
	}
	return s.checkOnlyVictimWaits(ctx, before)
}

func (s *story) checkOnlyVictimWaits(ctx context.Context, before map[string]int) error {
	record, err := s.probe.Record(ctx, s.victim)
	if err != nil {
		return err
	}
	if record.GetTerm() != s.oldTerm {
		return fmt.Errorf("%s changed its term with no global store", s.victim)
	}
	writes, others := 0, slices.DeleteFunc(s.client.Shards(), func(name string) bool { return name == s.victim })
	err = await(ctx, "the other shards to take writes", func() error {
		writes = 0
		after := s.load.counts()
		for _, name := range others {
			if after[name] == before[name] {
				return fmt.Errorf("%s has taken none", name)
			}
			writes += after[name] - before[name]
		}
		return nil
	})
	if err == nil {
		s.say("Its term has not moved. The other %d shards took %d writes meanwhile.", len(others), writes)
	}
	return err
}

func (s *story) restoreStore(ctx context.Context) error {
	restarted, err := s.lab.Undo(ctx, s.outage)
	if err != nil {
		return err
	}
	if _, err := s.writeTo(ctx, s.victim); err != nil {
		return err
	}
	took := time.Since(restarted.At)
	repair, err := s.awaitRepair(ctx, s.victim, restarted.At, "global")
	if err != nil {
		return err
	}
	s.say("%s takes writes %s after the store's members are started, their own election included.", s.victim, short(took))
	s.say("%s took the global lock, and made %s primary in term %s.", repair.GetAgent(), repair.GetReplica(), shard.FormatTerm(repair.GetToken().GetTerm()))
	if err := s.awaitFollowing(ctx, s.primary); err != nil {
		return err
	}
	s.say("The old primary, %s, follows it, and applies new writes.", s.primary.Name)

	// The cost of a failover by itself needs every agent to have seen the store return.
	err = await(ctx, "every agent to reach the global store", func() error {
		overview, err := s.operator.Overview(ctx, false)
		if err == nil && slices.ContainsFunc(overview.GetStores(), func(l *api.StoreLine) bool { return l.GetReach() != api.Reach_REACH_UP }) {
			err = fmt.Errorf("the stores are %v", overview.GetStores())
		}
		return err
	})
	if err != nil {
		return err
	}
	shards := s.client.Shards()
	other := shards[(slices.Index(shards, s.victim)+len(shards)-1)%len(shards)]
	primary, _, killed, err := s.killPrimaryOf(ctx, other)
	if err != nil {
		return err
	}
	if _, err := s.writeTo(ctx, other); err != nil {
		return err
	}
	s.say("With the store up, killing another primary, %s, costs %s %s of writes.", primary.Name, other, short(time.Since(killed)))
	return nil
}

func (s *story) deliverStale(ctx context.Context) error {
	undone, err := s.lab.Undo(ctx, s.stale)
	if err != nil {
		return err
	}
	if len(undone.Deliveries) == 0 {
		return errors.New("no repair was held up")
	}
	for _, d := range undone.Deliveries {
		s.say("%s late, with token (%s, %d), it tells %s to follow %s.", short(d.Sent.Sub(d.Caught)), shard.FormatTerm(d.Term), d.Seq, d.To, d.Primary)
		if d.Primary != s.primary.Name || d.Refusal != api.Code_CODE_STALE_TOKEN.String() {
			return fmt.Errorf("it should have named %s, and been refused for its token: %+v", s.primary.Name, d)
		}
		s.say("%s refuses: %s", d.To, d.Error)
	}
	status, err := s.probe.Status(ctx, s.follower)
	if err == nil && status.GetSettings().GetSource() == s.primary.Addr {
		err = fmt.Errorf("%s is pointed at the old primary", s.follower.Name)
	}
	return err
}

func (s *story) readBack(ctx context.Context) error {
	s.load.stop()
	began := time.Now()
	var read, lost atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(128)
	for _, keys := range s.load.acknowledged {
		for _, key := range keys {
			readers.Go(func() error {
				value, _, err := s.client.Get(ctx, key)
				if read.Add(1); err == nil && value != valueOf(key) {
					lost.Add(1)
				}
				return err
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	s.say("%d acknowledged, %d lost (read in %s). %d more were refused, and %d had an unknown outcome.",
		read.Load(), lost.Load(), short(time.Since(began)), s.load.refused, s.load.unknown)
	if lost.Load() > 0 {
		return fmt.Errorf("%d acknowledged writes were lost", lost.Load())
	}
	return nil
}
