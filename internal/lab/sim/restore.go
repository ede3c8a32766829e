package sim

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"cellmend/api"
	"cellmend/internal/agent"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
	"cellmend/internal/store"
)

// restoration is one run of `cellmend restore`.
type restoration struct {
	order *api.RestoreRequest
	// shown lists the replicas that answered when the operator looked.
	shown []*api.Member
	// served is set once a primary has opened a term on the restored log.
	served bool
}

// restore does what that command does. The archive lacks the last few acknowledged entries, or none.
func (s strike) restore() {
	s.a.command(func(a *agent.Agent) (*api.Repair, error) {
		seen, err := a.Inspect(firstShard)
		if err != nil || len(s.judge.committed) == 0 {
			return nil, cmp.Or(err, errors.New("nothing has been archived"))
		}
		end, answering := slices.MaxFunc(s.judge.committed, shard.Position.Compare), shard.WaiverOf(seen).GetShown()
		order := &api.RestoreRequest{
			Shard: firstShard, Point: &api.RestorePoint{UnixMicros: int64(s.Variant % 2)}, Lost: s.Variant%3 == 0,
			LastRestore: shard.LongestLog(seen.GetReplicas()).GetStatus().GetBackups().GetRestored().GetTerm(),
		}
		order.Data = &api.Prepared{Point: order.GetPoint(), Index: uint64(max(int(end.Index)-s.Pick%3/2*s.Pick, 1)), LastRestore: s.judge.restoreBefore(end.Term)}
		if order.GetLost() {
			_, err := a.Global.Registered(firstShard)
			order.Shown = silentIn(seen)
			order.Shown.Replicas = append(order.Shown.Replicas, store.UnlistedCells(err)...)
		}
		run := &restoration{order: order, shown: answering}
		for _, m := range answering {
			if r := s.replica(m.GetId()); r.status() != nil {
				r.engine.prepared = run
			}
		}
		a.Sched.Sleep(s.For)
		s.stopLeaders(order.GetShown().GetReplicas())
		return a.RestoreShard(order, operatorName)
	})
}

// silentIn names the replicas that do not answer.
func silentIn(seen *api.Inspection) *api.Waiver {
	lost := &api.Waiver{Term: seen.GetRecord().GetTerm()}
	for _, r := range seen.GetReplicas() {
		if !slices.Contains(shard.Answering(seen.GetReplicas()), r) {
			lost.Replicas = append(lost.Replicas, r.GetMember().GetId())
		}
	}
	return lost
}

// restoreBefore returns the term of the restore that a term's log goes on from, or 0.
func (j *judge) restoreBefore(term uint64) uint64 {
	for _, o := range j.openings {
		if o.term == term && len(o.terms) > 0 && j.restorations[o.terms[0].Term] != nil {
			return o.terms[0].Term
		}
	}
	return 0
}

// openedRestored gives up the old history as a restored log first leads.
// A restore to the end of the archive may lack only what no replica had that the operator was shown.
func (j *judge) openedRestored(term uint64) {
	run := j.restorations[term]
	if run == nil || run.served {
		return
	}
	run.served = true
	j.reached(ShardRestored)
	if data := run.order.GetData(); data.GetPoint().Latest() {
		j.reached(RestoredToLatest)
		for _, p := range j.committed {
			owed := j.owed(p, term)
			for _, m := range run.shown {
				r := j.shard.replica(m.GetId())
				if had := min(owed.Index, j.onDisk[replicaTerm{r.id(), p.Term}]); p.Term < term && had > data.GetIndex() && !r.everLost && !r.retired {
					j.fail(Consent, "%s had the acknowledged entry %d, and the shard was restored to the end of its archive, at %d", r.id(), had, data.GetIndex())
				}
			}
		}
	}
	j.excuse(waiver{term: term})
}

// backupKeeper stands in for an engine's backups, since simdb has none. The restored log has the right length, and none of the old data.
type backupKeeper struct{ *watchedEngine }

var errNoBackups = errors.New("the simulation only restores")

func (k backupKeeper) Backups() *api.Backups {
	said := &api.Backups{Prepared: k.prepared != nil}
	if terms := k.State().Terms; len(terms) > 0 && k.judge.restorations[terms[0].Term] != nil {
		said.Restored = &api.Restored{Term: terms[0].Term}
	}
	return said
}

func (k backupKeeper) Backup(*api.BackupRequest) (*api.BackupReport, error) { return nil, errNoBackups }

func (k backupKeeper) Outline() (*api.Outline, error) { return nil, errNoBackups }

func (k backupKeeper) FromBackup(engine.Reseed) (shard.Position, func() error, error) {
	return shard.Position{}, nil, nil
}

func (k backupKeeper) RestoreStep(*api.RestoreStepRequest) (*api.Preparation, error) {
	if k.prepared == nil {
		return new(api.Preparation), nil
	}
	return &api.Preparation{Prepared: k.prepared.order.GetData()}, nil
}

func (k backupKeeper) Install(term uint64, request *api.InstallRequest) error {
	if k.Backups().GetRestored().GetTerm() == term {
		return nil
	}
	run := k.prepared
	if run == nil || !run.order.GetData().Same(request.GetPrepared()) {
		return errors.New("this replica has not prepared that data")
	}
	k.prepared, k.judge.restorations[term] = nil, run
	k.replica.shard.reach(Installing, "", k.replica.id())
	source, err := k.logOf(shard.Position{Term: term, Index: request.GetPrepared().GetIndex()})
	if err != nil {
		return err
	}
	defer source.Close()
	if err := k.DiscardCopy(); err != nil {
		return err
	}
	target, err := k.TakeCopy()
	if err != nil {
		return err
	}
	defer target.Abort()
	if err := fillCopy(target.Incoming, source); err != nil {
		return err
	}
	if _, err := target.Seal(); err != nil {
		return err
	}
	return target.Finish()
}

// fillCopy writes each file of a source.
func fillCopy(into engine.Tree, source engine.CopySource) error {
	for {
		file, err := source.Next()
		if errors.Is(err, engine.ErrEnd) {
			return nil
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(io.NewSectionReader(file.Content, 0, file.Size))
		if err := cmp.Or(err, into.WriteAt(file.Name, content, 0)); err != nil {
			return err
		}
	}
}

// logOf makes a log that has only one term, and returns a copy of it.
func (k backupKeeper) logOf(end shard.Position) (engine.CopySource, error) {
	p, scratch := k.replica.process, disk.NewMemory()
	scratch.SyncTime = 0
	db, err := simdb.Open(p, scratch.Mount(p), "/restored", noGuard{}, simdb.Tiny())
	for err == nil && db.State().Durable != end {
		err = errors.Join(db.Lead(end.Term), db.Yield()) // which adds one empty entry
	}
	if err != nil {
		return nil, err
	}
	return db.GiveCopy()
}
