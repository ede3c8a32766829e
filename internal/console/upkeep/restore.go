package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

const (
	// restoreTries is how often a restore is begun before a shard that keeps its old history is given up on.
	restoreTries = 3
	// failoverTime is how long a shard gets to show a primary that archives.
	failoverTime = 15 * time.Second
	// outcomeTime is how long a shard that shows no sign of a restore gets to serve, before that is tried again.
	outcomeTime = 5 * time.Second
)

// Restoring is one run of a restore. Prepare changes nothing that a shard serves, and Commit needs the operator's consent.
type Restoring struct {
	*Job
	Point *api.RestorePoint
	// Again restores a shard whose present history began with a restore to the same point.
	Again bool
	// Lost says that the members which do not answer are gone for good, so that their replacements are restored.
	Lost bool
	// PrepareOnly leaves alone a held shard that an earlier run has left without a primary.
	PrepareOnly bool
}

// ShardRestore says how the restore of one shard stands.
type ShardRestore struct {
	Shard string `json:"shard"`
	// Prepared names the members that have the data ready. LastCommit is when its last transaction ended, if that is known.
	Prepared   []string  `json:"prepared"`
	LastCommit time.Time `json:"lastCommit,omitzero"`
	// Restored says that the shard serves the restored data, and Already that an earlier run did that.
	Restored bool `json:"restored"`
	Already  bool `json:"already"`
	// ReturningLogins names the roles whose revoked logins or passwords will work again, and RevokedLogins those for which
	// the restore prevents that. Unless LoginsCompared, which takes every prepared member, neither is sure.
	RevokedLogins   []string `json:"revokedLogins,omitempty"`
	ReturningLogins []string `json:"returningLogins,omitempty"`
	LoginsCompared  bool     `json:"loginsCompared"`
	// Lost names the replicas that are taken to be gone for good.
	Lost []string `json:"lost,omitempty"`
	// LostCells names the cells whose stores do not answer, so that any observer there is given up too.
	LostCells []string `json:"lostCells,omitempty"`

	// lastRestore is the term of the restore that began the history which is to be replaced, or 0.
	lastRestore uint64
	// data is what the members have prepared, and shown is how the shard stood when Lost was filled in.
	data  *api.Prepared
	shown *api.Waiver
}

// serving returns the shard's primary if it takes writes.
func serving(report *api.ShardReport) *api.Sighting {
	if seen := sighting(report, report.GetInspection().GetRecord().GetPrimary()); seen.GetUnreachable() == "" && seen.GetStatus().GetServing() {
		return seen
	}
	return nil
}

// restoredOf returns the restore that began the history of the highest log.
func restoredOf(report *api.ShardReport) *api.Restored {
	return shard.LongestLog(report.GetInspection().GetReplicas()).GetStatus().GetBackups().GetRestored()
}

func (r *Restoring) isOwn(made *api.Restored) bool {
	return made.GetPoint() != nil && made.GetPoint().GetUnixMicros() == r.Point.GetUnixMicros()
}

// Prepare has each shard's members recover the data beside their own, which shows that the point can be reached.
func (r *Restoring) Prepare(ctx context.Context, shards []string) ([]*ShardRestore, error) {
	return eachShard(shards, func(name string) (*ShardRestore, error) { return r.prepareShard(ctx, name) })
}

func (r *Restoring) prepareShard(ctx context.Context, name string) (*ShardRestore, error) {
	s := &ShardRestore{Shard: name, Prepared: []string{}}
	var report *api.ShardReport
	err := r.awaitShard(ctx, name, func(now *api.ShardReport) error {
		report, s.lastRestore = now, restoredOf(now).GetTerm()
		// No agent can finish a restore that needs a waiver, or whose members had lost their data.
		stuck := r.Lost || awaitsLostData(now.GetInspection())
		unfinished := stuck && s.lastRestore > now.GetInspection().GetRecord().GetTerm()
		s.Already = r.isOwn(restoredOf(now)) && !r.Again && !unfinished
		if s.Already && serving(now) == nil {
			r.finishHeld(ctx, name, now)
			return waitFor("%s to serve the data of an earlier run: see `cellmend explain %[1]s`, or add --again", name)
		}
		return nil
	})
	if s.Restored = s.Already && err == nil; err != nil || s.Already {
		return s, err
	}
	if err := r.awaitEveryReplica(ctx, name, func(whole *api.ShardReport) error { report = whole; return nil }); err != nil {
		return s, err
	}
	if r.Lost {
		s.noteLost(report)
	}
	r.archive(ctx, name)
	return s, r.prepareChecked(ctx, s, report)
}

// finishHeld orders the term change that finishes a restore which was cut short, if a hold or the mode keeps the agents from making it.
func (r *Restoring) finishHeld(ctx context.Context, name string, report *api.ShardReport) {
	forbidden := slices.ContainsFunc(report.GetFaults(), func(open *api.OpenFault) bool {
		f := open.GetFault()
		return f.GetScope() == api.Scope_SCOPE_SHARD && (f.GetWait() == api.Wait_WAIT_HELD || f.GetWait() == api.Wait_WAIT_MODE)
	})
	record, restored := report.GetInspection().GetRecord(), restoredOf(report).GetTerm()
	primary := answersOf(report.GetInspection())[record.GetPrimary()]
	unannounced := record.GetTerm() == restored && primary != nil && primary.GetRecord().GetTerm() < restored
	if r.PrepareOnly || !forbidden || record.GetTerm() >= restored && !unannounced {
		return
	}
	if _, err := r.Client.Failover(ctx, name, nil); err != nil {
		r.say("%s can't be given a primary yet: %v", name, err)
	}
}

// unrecordedWaivers returns those that the history of repairs has, and the record has not. It does without a cell whose store is down.
func (r *Restoring) unrecordedWaivers(ctx context.Context, name string, record *api.Record) (waivers []*api.PastWaiver, err error) {
	if r.Point.Latest() {
		return nil, nil
	}
	history, err := r.history(ctx, &api.HistoryRequest{About: name, Fault: shard.WaivedCause})
	for _, entry := range history.GetRepairs() {
		term := entry.GetToken().GetTerm()
		if term != 0 && !slices.ContainsFunc(record.GetBreaks(), func(b *api.Break) bool { return b.GetTerm() == term }) {
			// One that failed may have been committed all the same. With no time, it counts only if a log has its term.
			waiver := &api.PastWaiver{Term: term}
			if waivers = append(waivers, waiver); entry.GetError() == "" {
				waiver.UnixMs = time.Unix(0, entry.GetStartedUnixNs()).UnixMilli()
			}
		}
	}
	return waivers, err
}

// ordinaryTerms returns the terms that the history of repairs shows to be no waiver's, among those that the record does not vouch for.
func (r *Restoring) ordinaryTerms(ctx context.Context, name string, watched *api.Watched) (terms []uint64, err error) {
	if r.Point.Latest() || watched.GetFirst() <= 1 {
		return nil, nil
	}
	history, err := r.history(ctx, &api.HistoryRequest{About: name})
	for _, entry := range history.GetRepairs() {
		term := entry.GetToken().GetTerm()
		if term != 0 && term < watched.GetFirst() && entry.GetLock() == "global" && entry.GetFault() != shard.WaivedCause {
			terms = append(terms, term)
		}
	}
	return terms, err
}

func (r *Restoring) history(ctx context.Context, request *api.HistoryRequest) (history *api.History, err error) {
	err = r.await(ctx, func() (err error) {
		if history, err = r.Client.History(ctx, request); err != nil {
			return waitFor("the history of %s (%v)", request.GetAbout(), err)
		}
		return nil
	})
	return history, err
}

// prepareChecked is prepare, with the checks that a restore to the end of the archive needs.
func (r *Restoring) prepareChecked(ctx context.Context, s *ShardRestore, report *api.ShardReport) error {
	if r.Point.Latest() && serving(report) != nil {
		return shard.ErrTakesWrites
	}
	if err := r.prepare(ctx, s, report); err != nil || !r.Point.Latest() {
		return err
	}
	return r.checkLatest(ctx, s)
}

// awaitsLostData reports whether a failover waits only for replicas that answer, and can't vouch for their logs.
func awaitsLostData(seen *api.Inspection) bool {
	answers := answersOf(seen)
	return len(seen.GetAwaited()) > 0 && !slices.ContainsFunc(seen.GetAwaited(), func(id string) bool { return answers[id] == nil })
}

func answersOf(seen *api.Inspection) map[string]*api.Status {
	answers := map[string]*api.Status{}
	for _, s := range shard.Answering(seen.GetReplicas()) {
		answers[s.GetMember().GetId()] = s.GetStatus()
	}
	return answers
}

func replicasOf(seen *api.Inspection) (replicas []*api.Member) {
	for _, s := range seen.GetReplicas() {
		replicas = append(replicas, s.GetMember())
	}
	return replicas
}

// noteLost fixes the replicas that the operator is asked to give up, so that one which falls silent later keeps its place.
func (s *ShardRestore) noteLost(report *api.ShardReport) {
	seen := report.GetInspection()
	answers := answersOf(seen)
	for _, m := range replicasOf(seen) {
		if answers[m.GetId()] == nil {
			s.Lost = append(s.Lost, m.GetId())
		}
	}
	s.LostCells = report.GetUnlistedCells()
	s.shown = &api.Waiver{Term: seen.GetRecord().GetTerm(), Replicas: slices.Concat(s.Lost, s.LostCells)}
}

// awaitEveryReplica is awaitShard, with a report that leaves no observer out.
func (r *Restoring) awaitEveryReplica(ctx context.Context, name string, test func(*api.ShardReport) error) error {
	return r.await(ctx, func() error {
		report, err := r.Client.ShardWithRegistered(ctx, name)
		if err != nil {
			return waitFor("a report on %s (%v)", name, err)
		}
		return test(report)
	})
}

// checkLatest spares the operator a question whose answer the agent would refuse. It gives a member that is restarting some time.
func (r *Restoring) checkLatest(ctx context.Context, s *ShardRestore) error {
	began := time.Now()
	return r.awaitEveryReplica(ctx, s.Shard, func(report *api.ShardReport) error {
		seen := report.GetInspection()
		answers := answersOf(seen)
		if err := shard.CheckNoneHasMore(answers, s.data); err != nil {
			return err
		}
		err := shard.CheckAllSeen(seen.GetRecord(), replicasOf(seen), report.GetUnlistedCells(), answers, s.shown.GetReplicas())
		if err != nil && time.Since(began) < failoverTime {
			return waitFor("every replica of %s: %v", s.Shard, err)
		}
		return err
	})
}

// archive has the primary put all that it has committed in the archive, and outlasts a failover. If it fails, the archive may still have enough.
// A restore to the end of the archive is for a shard with no primary to ask.
func (r *Restoring) archive(ctx context.Context, name string) {
	if r.Point.Latest() {
		return
	}
	began := time.Now()
	err := r.awaitShard(ctx, name, func(report *api.ShardReport) error {
		err := errors.New("it has no primary. If it gets one, run this again")
		if primary := serving(report); primary != nil {
			err = r.archiveAt(ctx, name, primary.GetMember())
		}
		if err != nil && !final(err) && time.Since(began) < failoverTime {
			return waitFor("a primary of %s to archive its last WAL", name)
		}
		return err
	})
	if err != nil && !final(err) {
		r.say("the archive of %s may lack its last writes: %v", name, err)
	}
}

func (r *Restoring) archiveAt(ctx context.Context, name string, primary *api.Member) error {
	request := &api.RestoreStepRequest{Step: api.RestoreStep_RESTORE_STEP_ARCHIVE, Id: rand.Uint64()}
	return r.await(ctx, func() error {
		said, err := r.Client.RestoreStep(ctx, name, primary, request)
		if said.GetWork() != nil {
			return waitFor("%s to archive its last WAL", primary.GetId())
		} else if said.GetFailure() != "" {
			return errors.New(said.GetFailure())
		}
		return err
	})
}

// prepare waits until no member is at work, and a write quorum has the same data. Any other is reseeded after the restore.
func (r *Restoring) prepare(ctx context.Context, s *ShardRestore, report *api.ShardReport) error {
	record, work := report.GetInspection().GetRecord(), r.follower()
	if record == nil {
		return errors.New("it has never had a primary")
	}
	waivers, err := r.unrecordedWaivers(ctx, s.Shard, record)
	if err != nil {
		return err
	}
	watched := shard.Watched(record)
	ordinary, err := r.ordinaryTerms(ctx, s.Shard, watched)
	if err != nil {
		return err
	}
	if r.Lost {
		record = &api.Record{Policy: record.GetPolicy()}
		for _, seen := range shard.Answering(report.GetInspection().GetReplicas()) {
			record.Cohort = append(record.Cohort, seen.GetMember())
		}
	}
	if len(record.GetCohort()) <= shard.K(record) {
		return errors.New("too few of its replicas answer: wait for the lost ones to be replaced, or run `cellmend replace` for each")
	}
	request := &api.RestoreStepRequest{
		Step: api.RestoreStep_RESTORE_STEP_PREPARE, Id: rand.Uint64(), Point: r.Point, Waivers: waivers, Watched: watched, OrdinaryTerms: ordinary,
	}
	return r.await(ctx, func() error {
		said, errs := r.stepAll(ctx, s.Shard, record.GetCohort(), request)
		var working, failure, silence error
		for _, m := range record.GetCohort() {
			switch id := m.GetId(); {
			case final(errs[id]):
				return errs[id]
			case errs[id] != nil:
				silence = waitFor("%s (%v). If it is gone for good, add --lost", id, errs[id])
			case said[id].GetWork() != nil:
				working = work.wait(id, said[id].GetWork())
			case said[id].GetPrepared() == nil:
				failure = fmt.Errorf("on %s, %s", id, cmp.Or(said[id].GetFailure(), "the prepared data has gone"))
			}
		}
		if working != nil {
			return working
		}
		if !s.agree(record, said) {
			return cmp.Or(failure, silence, errors.New("its members have recovered different data: run it with --cancel, and then again"))
		}
		if missing := cmp.Or(failure, silence); missing != nil {
			r.say("%s goes on without a member, which will be reseeded: %v", s.Shard, missing)
		}
		return nil
	})
}

// agree notes the members that have the same data and could form a write quorum, and reports whether any could.
func (s *ShardRestore) agree(record *api.Record, said map[string]*api.Preparation) bool {
	for _, leader := range record.GetCohort() {
		data := said[leader.GetId()].GetPrepared()
		has := func(id string) bool { return data.Same(said[id].GetPrepared()) }
		if !shard.HasQuorum(&api.Record{Primary: leader.GetId(), Cohort: record.GetCohort(), Policy: record.GetPolicy()}, has) {
			continue
		}
		s.Prepared, s.data, s.LoginsCompared = nil, data, true
		for _, m := range record.GetCohort() {
			if has(m.GetId()) {
				s.Prepared = append(s.Prepared, m.GetId())
				s.noteLogins(said[m.GetId()])
			}
		}
		if micros := data.GetLastCommitUnixMicros(); micros != 0 {
			s.LastCommit = time.UnixMicro(micros).UTC()
		}
		return true
	}
	return false
}

func (s *ShardRestore) noteLogins(said *api.Preparation) {
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	s.ReturningLogins, s.RevokedLogins = union(s.ReturningLogins, said.GetReturningLogins()), union(s.RevokedLogins, said.GetRevokedLogins())
	s.LoginsCompared = s.LoginsCompared && said.GetLoginsCompared()
}

// stepAll sends a request to some replicas at once.
func (j *Job) stepAll(
	ctx context.Context, name string, to []*api.Member, request *api.RestoreStepRequest,
) (map[string]*api.Preparation, map[string]error) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	said, errs := map[string]*api.Preparation{}, map[string]error{}
	for _, m := range to {
		asking.Go(func() {
			answer, err := j.Client.RestoreStep(ctx, name, m, request)
			mu.Lock()
			defer mu.Unlock()
			said[m.GetId()], errs[m.GetId()] = answer, err
		})
	}
	asking.Wait()
	return said, errs
}

// Commit puts the prepared data in place, and returns once each shard serves it or has failed.
func (r *Restoring) Commit(ctx context.Context, prepared []*ShardRestore) error {
	var names []string
	byName := map[string]*ShardRestore{}
	for _, s := range prepared {
		if !s.Restored {
			names, byName[s.Shard] = append(names, s.Shard), s
		}
	}
	_, err := eachShard(names, func(name string) (any, error) { return nil, r.commit(ctx, byName[name]) })
	return err
}

// commit goes by what the shard serves, and not by the agent's answer. A restore that is cut short after its fence is finished or undone
// by the next term change, according to the replicas that answer.
func (r *Restoring) commit(ctx context.Context, s *ShardRestore) error {
	var failure error
	promised := s.LoginsCompared // Each try prepares again, and the operator has agreed only to what was shown.
	for range restoreTries {
		if err := r.prepareAgain(ctx, s); err != nil {
			return err
		}
		r.say("%s is being fenced and restored", s.Shard)
		_, failure = r.Client.Restore(ctx, &api.RestoreRequest{
			Shard: s.Shard, Point: r.Point, LastRestore: s.lastRestore, Lost: r.Lost, Shown: s.shown, Data: s.data, LoginsCompared: promised,
		})
		if err := r.awaitOutcome(ctx, s); err != nil || s.Restored {
			return err
		}
	}
	return fmt.Errorf("it is not restored: %w", cmp.Or(failure, errors.New("the replicas that took the restored data failed")))
}

// prepareAgain allows for the time that consent took. It archives the writes made meanwhile, so that a later restore can bring them back,
// and takes in whatever has been added to the end of the archive. It fails if that leaves less than the operator was shown.
func (r *Restoring) prepareAgain(ctx context.Context, s *ShardRestore) error {
	var report *api.ShardReport
	if err := r.awaitShard(ctx, s.Shard, func(now *api.ShardReport) error { report = now; return nil }); err != nil {
		return err
	}
	shown := s.data
	if err := r.prepareChecked(ctx, s, report); err != nil {
		return err
	}
	if s.data.GetLastCommitUnixMicros() < shown.GetLastCommitUnixMicros() {
		return errors.New("its archive now gives less than was shown")
	}
	r.archive(ctx, s.Shard) // last, since a member that was away may have taken long to prepare
	return nil
}

func (r *Restoring) awaitOutcome(ctx context.Context, s *ShardRestore) error {
	began := time.Now()
	return r.awaitShard(ctx, s.Shard, func(report *api.ShardReport) error {
		made, primary := restoredOf(report), serving(report)
		installed := r.isOwn(made) && made.GetTerm() > s.lastRestore
		s.Restored = installed && primary.GetStatus().GetBackups().GetRestored().EqualVT(made)
		if s.Restored || !installed && (primary != nil || time.Since(began) > outcomeTime) {
			return nil
		}
		if installed {
			r.finishHeld(ctx, s.Shard, report)
		}
		wait := waitFor("%s to take writes: see `cellmend explain %[1]s`", s.Shard)
		for _, seen := range report.GetInspection().GetReplicas() {
			wait.progress += seen.GetStatus().GetRecovered() + seen.GetStatus().GetVitals().GetReceivedBytes()
		}
		return wait
	})
}

// CancelRestores stops any preparation, and deletes its data. It returns the replicas that were told.
func (j *Job) CancelRestores(ctx context.Context, shards []string) ([]string, error) {
	return j.tidy(ctx, shards, api.RestoreStep_RESTORE_STEP_CANCEL, func(b *api.Backups) bool { return b != nil })
}

// DiscardOld deletes the data that restores have replaced. It returns the replicas that had any.
func (j *Job) DiscardOld(ctx context.Context, shards []string) ([]string, error) {
	return j.tidy(ctx, shards, api.RestoreStep_RESTORE_STEP_DISCARD_OLD, (*api.Backups).GetKeepsOldData)
}

func (j *Job) tidy(ctx context.Context, shards []string, step api.RestoreStep, needs func(*api.Backups) bool) ([]string, error) {
	done, err := eachShard(shards, func(name string) (done []string, failures error) {
		report, err := j.Client.Shard(ctx, name)
		if err != nil {
			return nil, err
		}
		for _, seen := range report.GetInspection().GetReplicas() {
			id := seen.GetMember().GetId()
			if seen.GetUnreachable() != "" {
				failures = errors.Join(failures, fmt.Errorf("%s does not answer, so run this again once it does", id))
			} else if !needs(seen.GetStatus().GetBackups()) {
				continue
			} else if err := j.delete(ctx, name, seen.GetMember(), step); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", id, err))
			} else {
				done = append(done, id)
			}
		}
		return done, failures
	})
	return append([]string{}, slices.Concat(done...)...), err
}

// delete asks again while a replica is silent, since much data takes longer to delete than a call may.
func (j *Job) delete(ctx context.Context, name string, replica *api.Member, step api.RestoreStep) error {
	return j.await(ctx, func() error {
		_, err := j.Client.RestoreStep(ctx, name, replica, &api.RestoreStepRequest{Step: step})
		if api.Refused(err, api.Code_CODE_BUSY) {
			return waitFor("%s to delete the data", replica.GetId())
		}
		return err
	})
}
