package health

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
)

// probeFile is written in the data directory, to time its disk.
const probeFile = "guard.probe"

// Disk measures the disk that holds a replica's data.
type Disk struct {
	*env.Env
	FS     disk.FS
	Dir    string
	Parent Parent

	syncs Latency
	// slowSync is how long syncs usually took when the disk was last slow as a rule, which was until slowUntil.
	slowSync  time.Duration
	slowUntil time.Time
	// slowest is the longest sync of late, which ended at slowestAt.
	slowest   time.Duration
	slowestAt time.Time
	// probingSince is when the probe that is under way began, or zero.
	probingSince time.Time
	// retimeRest is how long a slow disk must have been idle before it is probed again, or zero for the least.
	retimeRest time.Duration
	// stalled is what the monitor found at judgedAt.
	stalled  bool
	judgedAt time.Time
	// probeEnded is broadcast as each probe ends, and probeTook is the outcome of the last.
	probeEnded sched.Signal
	probeTook  time.Duration
}

// Stalled reports whether a write has been under way for too long.
func (d *Disk) Stalled() bool { return d.stalled }

// ProbingSince is when the probe that is under way began, or zero.
func (d *Disk) ProbingSince() time.Time { return d.probingSince }

// Syncs is the record of its small writes.
func (d *Disk) Syncs() *Latency { return &d.syncs }

// Usual is how long a small write takes, leaving out one outage.
func (d *Disk) Usual() time.Duration { return d.syncs.usual() }

// Writes says when each write to the disk that is under way began. A time is zero if there is none.
type Writes struct {
	// Log is the engine's, and Promise the guard's own.
	Log, Promise time.Time
}

func (d *Disk) underWay(w Writes) []time.Time { return []time.Time{w.Log, w.Promise, d.probingSince} }

// Watch decides whether the disk has stalled. A primary that serves is allowed less time for its log, since its clients
// wait for that, and its followers' disks show how long the same writes should take. It does not yield.
func (d *Disk) Watch(look *env.Look, w Writes, serving bool) {
	d.stalled, d.judgedAt = false, look.Now
	watch := func(since time.Time, limit func(usualSync time.Duration) time.Duration) {
		if !since.IsZero() && look.Expired(since, limit(d.usualSync(since))) {
			d.stalled = true
			look.AgainWithin(d.Timing.Heartbeat())
		}
	}
	for _, since := range d.underWay(w) {
		watch(since, d.stalledAfter)
	}
	if serving {
		watch(w.Log, d.Timing.DiskStalled)
	}
}

// EndPastStall keeps a stall from being reported between its end and the monitor's next look.
func (d *Disk) EndPastStall(w Writes) {
	judged := func(since time.Time) bool { return !since.IsZero() && since.Before(d.judgedAt) }
	d.stalled = d.stalled && slices.ContainsFunc(d.underWay(w), judged)
}

// stalledAfter is how long work may stand still. The shard's failover-after lengthens that only for its primary.
func (d *Disk) stalledAfter(usualSync time.Duration) time.Duration {
	if !d.Parent.Leading() {
		return d.DefaultTiming().Slowed(d.Slack()).Stalled(usualSync)
	}
	return d.Timing.Stalled(usualSync)
}

// TimeSync notes a small write to the disk that ends now.
func (d *Disk) TimeSync(began time.Time) {
	syncs, took := &d.syncs, d.Awake(began)
	if took > d.Slowest() {
		d.slowest, d.slowestAt = took, d.Sched.Now()
	}
	if usual := syncs.usual(); usual > d.Timing.SlowCommit() {
		d.slowSync, d.slowUntil = usual, d.Sched.Now()
	}
	if syncs.Add(d.Timing, d.Sched.Now(), took, d.Timing.SlowCommit()); syncs.quick >= len(syncs.recent) {
		syncs.debt, syncs.slow = 0, false
	}
}

// Slowest is the longest sync of late. It counts in full for a time, and then not at all. A mean hides the rare long syncs of a
// disk that is busy, and it is for one such sync that a primary is deposed.
func (d *Disk) Slowest() time.Duration {
	if d.Sched.Now().Sub(d.slowestAt) > d.Timing.SlowestLasts() {
		return 0
	}
	return d.slowest
}

// usualSync is what to expect of the syncs in work that began at an instant, though the disk may have recovered since.
func (d *Disk) usualSync(began time.Time) time.Duration {
	if began.After(d.slowUntil) {
		return d.syncs.usual()
	}
	return max(d.syncs.usual(), d.slowSync)
}

// Retime probes a disk that was slow when it was last used, or an idle replica would be passed over for good
// after one slow sync. The rests grow, so that the probes of many replicas don't keep a disk slow.
// It leaves alone a disk that LinkProbes has probed anyway. It does not yield.
func (d *Disk) Retime(probed bool) {
	const longestRest = 10 * time.Minute
	rest := max(d.retimeRest, 2*d.Timing.MeanOver())
	if d.syncs.mean.value <= d.Timing.SlowSync() {
		d.retimeRest = 0
	} else if !probed && d.Sched.Now().Sub(d.syncs.ended) > rest {
		d.retimeRest = min(2*rest, longestRest)
		d.Sched.Go(func() {
			if took := d.Probe(); took > 0 && took <= d.Timing.SlowSync() {
				d.retimeRest = 0
			}
		})
	}
}

// SyncTime is the figure that the status reports, given when the write to the log that is under way began.
func (d *Disk) SyncTime(busySince time.Time) time.Duration {
	usual := d.syncs.mean.value
	if d.Parent.Leading() {
		// Only a primary is judged by its latest syncs. A follower that was would often seem the better primary.
		usual = d.syncs.lately()
	}
	return max(usual, d.Waited(busySince), d.Waited(d.probingSince))
}

// Late reports whether a write is under way that is no longer quick, given when the one to the log began.
func (d *Disk) Late(busySince time.Time) bool {
	return max(d.Waited(busySince), d.Waited(d.probingSince)) > d.Timing.SlowSync()
}

// Probe times a small write. One that fails says nothing of speed, and the engine reports its cause.
func (d *Disk) Probe() (took time.Duration) {
	if !d.probingSince.IsZero() {
		return 0
	}
	d.probingSince = d.Sched.Now()
	path := filepath.Join(d.Dir, probeFile)
	file, err := d.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = d.FS.Create(path)
	}
	if err == nil {
		_, err = file.WriteAt([]byte{0}, 0)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		took = d.Awake(d.probingSince)
		d.TimeSync(d.probingSince)
	}
	d.probingSince, d.probeTook = time.Time{}, took
	d.probeEnded.Broadcast()
	return took
}

// ProbeOrJoin is Probe, but takes the outcome of one that is under way. If that does not end in time, it returns how long it has run.
func (d *Disk) ProbeOrJoin(timeout time.Duration) time.Duration {
	since := d.probingSince
	if since.IsZero() {
		return d.Probe()
	}
	if sched.Until(d.Sched, &d.probeEnded, timeout, func() bool { return !d.probingSince.Equal(since) }) {
		return d.probeTook
	}
	return d.Awake(since)
}
