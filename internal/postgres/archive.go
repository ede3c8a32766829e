package postgres

import (
	"context"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// archivedReplica is the engine as its archive sees it.
type archivedReplica struct{ e *Engine }

func (r archivedReplica) Log() (l archive.Log) {
	r.e.get(func() { l = r.log() })
	return l
}

// log is Log, for a caller that holds mu.
func (r archivedReplica) log() archive.Log {
	l := r.e.view().forArchive()
	l.Commit, l.Leading, l.Serving = r.e.commit, r.e.leading, r.e.commits.Serving()
	return l
}

func (r archivedReplica) Await(ctx context.Context, done func(archive.Log) bool) (l archive.Log, err error) {
	err = r.e.await(ctx, func() bool { l = r.log(); return done(l) })
	return l, err
}

func (r archivedReplica) HoldLog() (release func()) { return r.e.holdLog() }

func (r archivedReplica) Forked(begin wal.LSN) bool {
	return r.e.look().position(begin).Term < shard.LastBreak(r.e.newestRecord())
}

func (r archivedReplica) CheckSync(err error) error { return r.e.checkSync(err) }

func (r archivedReplica) Settings() (given, declared []string) {
	return r.e.opts.Settings, r.e.settings.ServerSettings()[len(r.e.opts.Settings):]
}

// forArchive leaves out what only a running engine knows: the commit, and whether it leads.
func (v view) forArchive() archive.Log {
	if v.ledger == nil {
		return archive.Log{}
	}
	return archive.Log{
		Timelines: v.ledger, Files: v.log, Size: v.SegmentSize, System: v.firstSystem(), Origin: v.Eras[0].Begin, End: v.end,
		Led: v.Led, Sound: v.Data == sound, Stored: v.Archived, Rewrites: v.rewrites,
	}
}

func (l *ledger) firstSystem() uint64 { return append(restore.FormerSystems(l.Restores), l.System)[0] }

// TimelineAt implements archive.Timelines.
func (l *ledger) TimelineAt(end wal.LSN) uint32 { return l.eraAt(end).Timeline }

// HistoryFile implements archive.Timelines.
func (l *ledger) HistoryFile(timeline uint32) []byte { return l.history(timeline) }
