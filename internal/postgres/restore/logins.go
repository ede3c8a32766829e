package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// loginsPatience bounds the wait for a standby that may never take sessions, as when its WAL lists too many subtransactions.
// The standby first replays so many bytes, which a busy shard has gigabytes of. To give up on it brings revoked logins back.
func loginsPatience(walBytes wal.LSN) time.Duration {
	const slowestReplay = 2 << 20 // bytes a second
	return time.Minute + time.Duration(walBytes/slowestReplay)*time.Second
}

// readLogins asks a standby on the recovered data, once that has replayed the log. It returns nil if it can't.
func (r *recovery) readLogins(ctx context.Context, log *wal.Log, to *wal.Moment) (logins server.Logins) {
	r.repo.Progress.Begin("reading the restored roles")
	ask := func(ctx context.Context, session *server.Session) error {
		row, err := session.Row(ctx, fmt.Sprintf("select 1 where pg_last_wal_replay_lsn() > '%s'", to.Begin))
		if row == nil {
			return cmp.Or(err, errors.New("its replay has not ended"))
		}
		logins, err = session.Logins(ctx)
		return err
	}
	err := r.putWAL(ctx, log)
	if err == nil {
		limited, cancel := context.WithTimeout(ctx, loginsPatience(log.End()-log.Start()))
		defer cancel()
		r.home.UseSecret(r.cluster.Secret)
		err = r.home.Inspect(limited, resultData, r.opts.Replica.Settings(), ask)
	}
	if err != nil {
		r.opts.Log.Warn("the roles of the restored data can't be read", "error", err)
	}
	return logins
}

// putWAL leaves the server only the log's WAL. The recovery has left it whole segments, which go on past the point.
func (r *recovery) putWAL(ctx context.Context, log *wal.Log) error {
	dir, size, timeline := filepath.Join(resultData, "pg_wal"), wal.LSN(r.size), r.descent.at(log.End()-1)
	history, err := r.repo.History(ctx, r.contents, timeline)
	if err := errors.Join(err, r.home.MakeData(dir), r.home.Put(filepath.Join(dir, stream.HistoryName(timeline)), []byte(history))); err != nil {
		return err
	}
	for at := r.size.Floor(log.Start()); at < log.End() && ctx.Err() == nil; at += size {
		end := min(at+size, log.End())
		content, err := log.Read(at, end)
		if err != nil {
			return err
		}
		name := wal.Files{Size: r.size, Timeline: r.descent.at(end - 1)}.Name(at)
		if err := r.home.Put(filepath.Join(dir, name), append(content, make([]byte, int(size)-len(content))...)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
