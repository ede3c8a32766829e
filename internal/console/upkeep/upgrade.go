package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/version"
)

const (
	// A conversion is given up after leastLimit, and limitFactor times as long as the slowest rehearsal took.
	leastLimit, limitFactor = 30 * time.Second, 4
	// renewEvery keeps the staged copies from lapsing while an agent is at work.
	renewEvery = 500 * time.Millisecond
	// unstageTime bounds the wait for copies to be deleted. They also lapse by themselves.
	unstageTime = 5 * time.Second
)

// Upgrading is one run of a major upgrade. Check changes nothing that a shard serves.
type Upgrading struct {
	*Job
	// Version is the major version that it leads to.
	Version uint32
	// AtOnce is how many shards it works on at a time.
	AtOnce int
}

// ShardUpgrade says how the upgrade of one shard stands.
type ShardUpgrade struct {
	Shard string `json:"shard"`
	From  uint32 `json:"from"`
	To    uint32 `json:"to"`
	// Checked names the replicas that have upgraded a copy of their data. The slowest took RehearsedMs over the part that pauses the shard.
	Checked     []string `json:"checked"`
	RehearsedMs uint64   `json:"rehearsedMs"`
	Notes       []string `json:"notes"`
	// Upgraded says that the shard serves the new version, and Already that it did before this run.
	Upgraded bool `json:"upgraded"`
	Already  bool `json:"already"`
}

// Check has every replica of each shard upgrade a copy of its own data, and delete it.
func (u *Upgrading) Check(ctx context.Context, shards []string) ([]*ShardUpgrade, error) {
	overview, err := u.Client.Overview(ctx, false)
	if err != nil {
		return nil, err
	}
	for _, line := range overview.GetBuilds() {
		if build := line.GetBuild(); build != version.Release && build != "unknown" {
			return nil, fmt.Errorf("a part of the fleet still runs cellmend %s: finish `cellmend roll` to %s first", line.GetBuild(), version.Release)
		}
	}
	return someAtOnce(u.AtOnce, shards, func(name string) (*ShardUpgrade, error) {
		s := &ShardUpgrade{Shard: name, To: u.Version, Checked: []string{}, Notes: []string{}}
		err := u.persist(ctx, s, func(report *api.ShardReport) error { return u.rehearse(ctx, s, report) })
		s.Already = s.Upgraded
		return s, err
	})
}

// persist takes a step, unless the shard serves the new version. A step that fails is taken again if the shard has changed meanwhile.
func (u *Upgrading) persist(ctx context.Context, s *ShardUpgrade, step func(*api.ShardReport) error) (failure error) {
	var last *api.ShardReport
	for try := 0; ; try++ {
		report, err := u.awaitServing(ctx, s)
		switch {
		case err != nil || s.Upgraded:
			return err
		case try == restoreTries || failure != nil && !disturbed(last, report):
			return failure
		case failure != nil:
			u.say("%s. It is tried again", failureOf(s.Shard, failure))
		}
		if last, err = u.awaitSettled(ctx, s.Shard); err != nil {
			return err
		}
		if failure = step(last); failure == nil {
			return nil
		}
	}
}

// awaitSettled waits for the replicas that are being started, rewound or reseeded, and for a moment for those that do not answer.
func (u *Upgrading) awaitSettled(ctx context.Context, name string) (report *api.ShardReport, err error) {
	began := time.Now()
	err = u.awaitShard(ctx, name, func(now *api.ShardReport) error {
		for _, seen := range now.GetInspection().GetReplicas() {
			status, mayReturn := seen.GetStatus(), time.Since(began) < outcomeTime
			busy := status.GetStarting() || status.GetUnready() != "" || status.GetNeedsReseed() || status.GetReseeding()
			if silent := seen.GetUnreachable() != ""; silent && mayReturn || !silent && busy {
				return pending{fmt.Sprintf("%s to be sound: see `cellmend explain %[1]s`", seen.GetMember().GetId()), catchingUp(now)}
			}
		}
		report = now
		return nil
	})
	return report, err
}

// disturbed reports whether a shard has had a failover or a restart between two reports.
func disturbed(before, after *api.ShardReport) bool {
	was, is := before.GetInspection().GetRecord(), after.GetInspection().GetRecord()
	restarted := func(seen *api.Sighting) bool {
		return seen.GetStatus().GetBootId() != sighting(before, seen.GetMember().GetId()).GetStatus().GetBootId()
	}
	return was.GetTerm() != is.GetTerm() && is.GetCause() != shard.UpgradeGivenUpCause ||
		slices.ContainsFunc(after.GetInspection().GetReplicas(), restarted)
}

// awaitServing waits for a primary that takes writes, and notes its version.
func (u *Upgrading) awaitServing(ctx context.Context, s *ShardUpgrade) (report *api.ShardReport, err error) {
	err = u.awaitShard(ctx, s.Shard, func(now *api.ShardReport) error {
		primary := serving(now)
		if primary == nil {
			return pending{fmt.Sprintf("%s to take writes: see `cellmend explain %[1]s`", s.Shard), catchingUp(now)}
		}
		if primary.GetStatus().GetBackups() == nil {
			return errors.New("its engine makes no major upgrades")
		}
		said, err := u.Client.RestoreStep(ctx, s.Shard, primary.GetMember(), &api.RestoreStepRequest{Version: u.Version})
		if err != nil && !final(err) {
			return waitFor("the primary of %s (%v)", s.Shard, err)
		}
		if err == nil && said.GetVersion() == 0 {
			return errors.New("its primary runs a cellmend that makes no major upgrades: finish `cellmend roll` first")
		}
		report, s.From, s.Upgraded = now, cmp.Or(s.From, said.GetVersion()), said.GetVersion() == u.Version
		return err
	})
	return report, err
}

// rehearse needs every replica, since one that lacks the new programs or an extension could never follow again.
func (u *Upgrading) rehearse(ctx context.Context, s *ShardUpgrade, report *api.ShardReport) error {
	var replicas []*api.Member
	for _, seen := range report.GetInspection().GetReplicas() {
		if replicas = append(replicas, seen.GetMember()); seen.GetUnreachable() != "" {
			return fmt.Errorf("%s does not answer, so it can't be checked: bring it back, or run `cellmend replace %[1]s`", seen.GetMember().GetId())
		}
	}
	request := u.request(api.RestoreStep_RESTORE_STEP_REHEARSE)
	defer u.unstage(ctx, s.Shard, replicas, request)
	said, err := u.awaitAll(ctx, s.Shard, replicas, request, u.follower())
	if err != nil {
		return err
	}
	for _, m := range replicas {
		own := said[m.GetId()]
		s.Checked, s.RehearsedMs = append(s.Checked, m.GetId()), max(s.RehearsedMs, own.GetConvertMs())
		s.Notes = append(s.Notes, own.GetNotes()...)
	}
	slices.Sort(s.Notes)
	s.Notes = slices.Compact(s.Notes)
	return nil
}

func (u *Upgrading) request(step api.RestoreStep) *api.RestoreStepRequest {
	return &api.RestoreStepRequest{Step: step, Id: rand.Uint64() | 1, Version: u.Version}
}

// awaitAll repeats a request until each replica has done it, or one has failed or gone.
func (u *Upgrading) awaitAll(
	ctx context.Context, name string, replicas []*api.Member, request *api.RestoreStepRequest, work *follower,
) (said map[string]*api.Preparation, err error) {
	err = u.await(ctx, func() (wait error) {
		var errs map[string]error
		said, errs = u.stepAll(ctx, name, replicas, request)
		for _, m := range replicas {
			switch id := m.GetId(); {
			case final(errs[id]):
				return fmt.Errorf("on %s, %w", id, errs[id])
			case errs[id] != nil:
				wait = cmp.Or(wait, error(waitFor("%s (%v)", id, errs[id])))
			case said[id].GetFailure() != "":
				return fmt.Errorf("on %s, %s", id, said[id].GetFailure())
			case said[id].GetWork() != nil:
				wait = work.wait(id, said[id].GetWork())
			}
		}
		return wait
	})
	return said, err
}

func (u *Upgrading) unstage(ctx context.Context, name string, replicas []*api.Member, staged *api.RestoreStepRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTime)
	defer cancel()
	u.stepAll(ctx, name, replicas, &api.RestoreStepRequest{Step: api.RestoreStep_RESTORE_STEP_UNSTAGE, Id: staged.GetId(), Version: u.Version})
}

// Upgrade takes the shards that Check has passed, and begins no more once one has failed.
func (u *Upgrading) Upgrade(ctx context.Context, checked []*ShardUpgrade) error {
	var finished atomic.Int32
	_, err := eachOf(u.AtOnce, checked, func(s *ShardUpgrade) error {
		if err := u.persist(ctx, s, func(report *api.ShardReport) error { return u.upgrade(ctx, s, report) }); err != nil {
			return errors.New(failureOf(s.Shard, err))
		}
		if err := u.analyze(ctx, s); err != nil {
			return fmt.Errorf("%s is upgraded, but its statistics were not gathered: %w", s.Shard, err)
		}
		if err := u.awaitBackup(ctx, s); err != nil {
			return fmt.Errorf("%s is upgraded, but has no backup of the new version yet: %w", s.Shard, err)
		}
		u.say("%d of %d shards are done", finished.Add(1), len(checked))
		return nil
	})
	return err
}

// upgrade goes by what the shard then serves, and not by the agent's answer, since the next term change may finish one that is cut short.
func (u *Upgrading) upgrade(ctx context.Context, s *ShardUpgrade, report *api.ShardReport) error {
	// A member that has gone since the check takes a whole copy when it is back.
	members := slices.DeleteFunc(slices.Clone(report.GetInspection().GetRecord().GetCohort()), func(m *api.Member) bool {
		seen := sighting(report, m.GetId())
		return seen == nil || seen.GetUnreachable() != ""
	})
	stage, work := u.request(api.RestoreStep_RESTORE_STEP_STAGE), u.follower()
	defer u.unstage(ctx, s.Shard, members, stage)
	if _, err := u.awaitAll(ctx, s.Shard, members, stage, work); err != nil {
		return err
	}
	u.say("%s is being fenced and upgraded", s.Shard)
	stop := u.keepStaged(ctx, s.Shard, members, stage, work)
	defer stop()
	began, limit := time.Now(), leastLimit+limitFactor*time.Duration(s.RehearsedMs)*time.Millisecond
	_, failure := u.Client.Upgrade(ctx, &api.UpgradeRequest{
		Shard: s.Shard, Id: stage.GetId(), Version: u.Version, GraceMs: uint32(u.Grace.Milliseconds()), LimitMs: uint64(limit.Milliseconds()),
	})
	// A conversion may outlast the call, and has its own limit.
	_ = u.awaitShard(ctx, s.Shard, func(now *api.ShardReport) error { // the next wait reports a shard that stays down
		if waited := time.Since(began); serving(now) == nil && waited < limit {
			return pending{s.Shard + " to take writes again", uint64(waited)}
		}
		return nil
	})
	if _, err := u.awaitServing(ctx, s); err != nil || !s.Upgraded {
		return cmp.Or(errors.Join(failure, err), errors.New("the replicas that took the upgraded data failed"))
	}
	u.say("%s serves version %d", s.Shard, u.Version)
	return nil
}

// keepStaged asks about the members' copies, and tells of their work, until the result is called.
func (u *Upgrading) keepStaged(ctx context.Context, name string, members []*api.Member, stage *api.RestoreStepRequest, work *follower) func() {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for sched.Rest(ctx, renewEvery) {
			said, _ := u.stepAll(ctx, name, members, &api.RestoreStepRequest{Id: stage.GetId(), Version: u.Version})
			for _, m := range members {
				if now := said[m.GetId()].GetWork(); now != nil {
					_ = work.wait(m.GetId(), now) // the agent decides how long to wait
				}
			}
		}
	})
	return func() { cancel(); asking.Wait() }
}

// analyze follows the shard through failovers.
func (u *Upgrading) analyze(ctx context.Context, s *ShardUpgrade) (failure error) {
	var last *api.ShardReport
	for range restoreTries {
		report, err := u.awaitServing(ctx, s)
		if err != nil || last != nil && !disturbed(last, report) {
			return cmp.Or(err, failure)
		}
		last = report
		primary := []*api.Member{serving(report).GetMember()}
		if _, failure = u.awaitAll(ctx, s.Shard, primary, u.request(api.RestoreStep_RESTORE_STEP_ANALYZE), u.follower()); failure == nil {
			break
		}
	}
	return failure
}

// awaitBackup waits for the one that a primary takes by itself after an upgrade. It is refused the question if its group declares none.
func (u *Upgrading) awaitBackup(ctx context.Context, s *ShardUpgrade) error {
	report, err := u.awaitServing(ctx, s)
	if err != nil {
		return err
	}
	upgraded := time.UnixMicro(serving(report).GetStatus().GetBackups().GetUpgraded().GetAtUnixMicros())
	since := upgraded.Truncate(time.Second).UnixMilli() // a backup's times are known to the second
	err = u.askPrimary(ctx, s.Shard, new(api.BackupRequest), func(said *api.BackupReport) bool {
		return slices.ContainsFunc(said.GetBackups(), func(b *api.Backup) bool { return b.GetBeganUnixMs() >= since && !b.GetDamaged() })
	})
	if api.Refused(err, api.Code_CODE_INVALID) {
		return nil
	}
	return err
}

// WayBack is what going back from one shard's last upgrade would give up.
type WayBack struct {
	Shard string `json:"shard"`
	From  uint32 `json:"from"`
	To    uint32 `json:"to"`
	// The shard has written LogBytes since it was upgraded. A little of that is cellmend's own.
	UpgradedAt time.Time `json:"upgradedAt"`
	LogBytes   uint64    `json:"logBytes"`
	// Back says that the shard serves its old data.
	Back bool `json:"back"`

	restoring *Restoring
	prepared  []*ShardRestore
}

// FindWaysBack passes over the shards that have no upgrade to undo, and fails unless a write quorum of each other one has its old data.
func (j *Job) FindWaysBack(ctx context.Context, shards []string) ([]*WayBack, error) {
	ways, err := eachShard(shards, func(name string) (*WayBack, error) {
		report, err := j.Client.Shard(ctx, name)
		if err != nil {
			return nil, err
		}
		longest := shard.LongestLog(report.GetInspection().GetReplicas()).GetStatus()
		made := longest.GetBackups().GetUpgraded()
		if longest == nil {
			return nil, errors.New("none of its replicas answers")
		} else if made == nil {
			return nil, nil //nolint:nilnil // it is passed over
		}
		way := &WayBack{
			Shard: name, From: made.GetToVersion(), To: made.GetFromVersion(), UpgradedAt: time.UnixMicro(made.GetAtUnixMicros()).UTC(),
			LogBytes:  longest.GetPosition().GetIndex() - made.GetIndex(),
			restoring: &Restoring{Job: j, Point: &api.RestorePoint{UnixMicros: made.GetAtUnixMicros(), BeforeUpgrade: made.GetTerm()}},
		}
		s, err := way.restoring.prepareShard(ctx, name)
		way.prepared = []*ShardRestore{s}
		return way, err
	})
	return slices.DeleteFunc(ways, func(way *WayBack) bool { return way == nil }), err
}

// GoBack restores each shard to the data that it kept at its upgrade. It needs the operator's consent.
func (j *Job) GoBack(ctx context.Context, ways []*WayBack) error {
	_, err := each(ways, func(way *WayBack) error {
		err := way.restoring.Commit(ctx, way.prepared)
		way.Back = err == nil
		return err
	})
	return err
}
