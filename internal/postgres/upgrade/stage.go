package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

const (
	stagedWAL = stagedData + "/pg_wal"
	// stretch is as much as is read at once.
	stretch = 1 << 20
	// catalogRoom allows for the new cluster's catalog and WAL.
	catalogRoom = 128 << 20
)

// copyData takes a base backup of the replica's own server, makes it a standby's data, and returns where its replay begins.
// It also makes the new version's empty cluster, so that the shard need not wait for that.
func (a *attempt) copyData(ctx context.Context) (wal.LSN, error) {
	total, _ := a.opts.Home.Survey(a.opts.Data)
	if err := cmp.Or(a.checkRoom(total+catalogRoom), a.home.MakeData(stagedData), a.home.MakeDir(resultDir)); err != nil {
		return 0, err
	}
	a.progress.Begin("copying its data")
	backup, err := a.opts.Home.BeginBackup(ctx, a.opts.Data)
	if err != nil {
		return 0, err
	}
	defer backup.Close()
	var done uint64
	add := func(file engine.CopyFile) error {
		done += uint64(file.Size)
		return a.copyFile(ctx, file, func() { a.progress.Reach(int(100 * done / max(total, done, 1))) })
	}
	if err := backup.List(add); err != nil {
		return 0, err
	}
	if err := backup.End(ctx, add); err != nil {
		return 0, err
	}
	if err := a.opts.Replica.Verify(ctx); err != nil {
		return 0, err
	}
	if err := a.readyForReplay(backup.Start); err != nil {
		return 0, err
	}
	a.progress.Begin("making the new cluster")
	return backup.Start, a.home.InitLike(ctx, stagedData, resultData, a.to, a.superuser)
}

var (
	amongRelations = regexp.MustCompile(`^(base|global)/`)
	serversOwnFile = regexp.MustCompile(`^((t\d+_)?\d+(_fsm|_vm|_init)?(\.\d+)?|PG_VERSION|pg_control|pg_filenode\.map.*|pg_internal\.init.*|config_exec_params)$`)
)

// copyFile syncs what it writes, so that little is left to be synced behind the fence.
func (a *attempt) copyFile(ctx context.Context, from engine.CopyFile, step func()) error {
	name := filepath.Join(stagedData, from.Name)
	if from.Dir {
		return a.home.Mkdir(name, 0o700)
	}
	if amongRelations.MatchString(from.Name) && !serversOwnFile.MatchString(filepath.Base(from.Name)) {
		return fmt.Errorf("%s is no file of PostgreSQL's own, so pg_upgrade would leave it behind: move it out of that directory", from.Name)
	}
	file, err := a.home.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(from.Size, stretch))
	for at := int64(0); at < from.Size && err == nil; at += stretch {
		_, err = io.CopyBuffer(struct{ io.Writer }{file}, io.NewSectionReader(from.Content, at, min(stretch, from.Size-at)), buffer)
		err = cmp.Or(err, ctx.Err())
		step()
	}
	if from.Size > stretch {
		err = cmp.Or(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}

func (a *attempt) readyForReplay(start wal.LSN) error {
	log, err := a.log()
	if err != nil {
		return err
	}
	if start < log.Files.Start() {
		return errors.New("its server's last checkpoint is older than its log: try again")
	}
	for clones := (&wal.Clones{At: start}); clones.At < log.End; {
		records, err := log.Files.Records(clones.At, log.End, stretch)
		if err != nil {
			return err
		}
		if clones.Read(log.Size, records) != 0 {
			return errors.New("a database was cloned with STRATEGY FILE_COPY just now, and its template was then changed: try again")
		}
	}
	for timeline := uint32(2); timeline <= log.TimelineAt(log.End); timeline++ {
		err = errors.Join(err, a.home.WriteFile(filepath.Join(stagedWAL, stream.HistoryName(timeline)), log.HistoryFile(timeline), 0o600))
	}
	return errors.Join(err, a.home.Put(filepath.Join(stagedData, server.StandbyFile), nil), a.home.Give(stagedData), a.home.SyncTree(stagedData))
}

// wantsWAL is in the log of a standby each time that it has replayed all that it has.
var wantsWAL = regexp.MustCompile(`waiting for WAL to become available at ([0-9A-F]+/[0-9A-F]+)`)

// replay feeds the log to the staged copy's server, as files in its pg_wal.
type replay struct {
	*attempt
	// fed is where the first segment begins that the server lacks.
	fed wal.LSN
	// waits counts the times that the server has run out of WAL, and wanted is within the segment where it last did.
	waits, wanted atomic.Uint64
	// read is zero unless this is the primary.
	read readBack
}

func (r *replay) hear(line string) {
	if match := wantsWAL.FindStringSubmatch(line); match != nil {
		at, _ := wal.ParseLSN(match[1]) // it has that form
		r.wanted.Store(uint64(at))
		r.waits.Add(1)
	}
}

// feed gives the server the log up to an address. A part of a segment must be the last that it gets.
func (r *replay) feed(log archive.Log, to wal.LSN) error {
	const draft = "segment"
	for size := wal.LSN(log.Size); r.fed < to; r.fed += size {
		end := min(r.fed+size, to)
		content, err := log.Files.Read(r.fed, end)
		if err != nil || len(content) < int(end-r.fed) {
			return errors.Join(fmt.Errorf("the log lacks its segment at %s", r.fed), err)
		}
		name := filepath.Join(stagedWAL, wal.Files{Size: log.Size, Timeline: log.TimelineAt(end)}.Name(r.fed))
		if err := errors.Join(r.home.WriteFile(draft, content, 0o600), os.Truncate(r.home.Path(draft), int64(size)), r.home.Give(draft)); err != nil {
			return err
		}
		if err := r.home.Rename(draft, name); err != nil {
			return err
		}
		r.progress.Reach(0)
	}
	return nil
}

// follow feeds the server each segment as that fills, until there is an order. A rehearsal gives itself one.
func (r *replay) follow(ctx context.Context) error {
	// An archive that is behind catches up now, and one that is out of order is found before anybody waits for it.
	if r.first.Leading {
		r.progress.Begin("archiving its last WAL")
		if _, err := r.completeArchive(ctx); err != nil {
			return err
		}
	}
	if r.first.Leading && !r.rehearsal {
		if err := r.catchUpAndRead(ctx); err != nil {
			return err
		}
	}
	r.progress.Begin("bringing the copy up to date")
	goal := r.first.Size.Floor(r.opts.Replica.Log().End)
	return until(ctx, func() (ordered bool, _ error) {
		log, err := r.log()
		if err == nil {
			err = r.feed(log, log.Size.Floor(log.End))
		}
		if err != nil {
			return false, err
		}
		caughtUp := wal.LSN(r.wanted.Load()) >= goal
		if caughtUp && r.rehearsal {
			r.give(Order{End: log.End, Source: true})
		}
		r.update(func(s *state) { s.staged, ordered = s.staged || caughtUp, s.order != Order{} })
		return ordered, nil
	})
}

// catchUpAndRead leaves the server idle for the reading.
func (r *replay) catchUpAndRead(ctx context.Context) error {
	r.progress.Begin("bringing the copy up to date")
	// The second round replays what has come during the first.
	for range 2 {
		log, err := r.log()
		if err == nil {
			err = r.feed(log, log.Size.Floor(log.End))
		}
		if err == nil {
			err = until(ctx, func() (bool, error) { return r.waits.Load() > 0 && wal.LSN(r.wanted.Load()) >= r.fed, nil })
		}
		if err != nil {
			return err
		}
	}
	var err error
	r.read, err = r.readCopy(ctx)
	return err
}

// finish has the server replay the rest of the log, and no more, and leave recovery.
func (r *replay) finish(ctx context.Context) error {
	r.progress.Begin("replaying the last of its log")
	end := r.look().order.End
	log, err := r.log()
	if now := r.look(); err == nil && now.order.Source && !r.rehearsal {
		err = now.closed.check(log)
	}
	if err == nil {
		err = r.feed(log, end)
	}
	if err != nil {
		return err
	}
	// The first wait from now on may have begun before the last file was there.
	earlier := r.waits.Load() + 1
	err = until(ctx, func() (bool, error) {
		return r.waits.Load() > earlier && wal.LSN(r.wanted.Load()) >= log.Size.Floor(end), nil
	})
	if err != nil {
		return err
	}
	if err := r.control(ctx, stagedData, "promote"); err != nil {
		return err
	}
	if err := r.home.AwaitLogin(ctx); err != nil {
		return err
	}
	// Only the server's own word shows that it has replayed every write.
	last := log.TimelineAt(end)
	history, err := r.home.ReadFile(filepath.Join(stagedWAL, stream.HistoryName(last+1)))
	if err != nil || !strings.Contains("\n"+string(history), fmt.Sprintf("\n%d\t%s\t", last, end)) {
		return errors.Join(fmt.Errorf("the copy's replay did not end at %s of timeline %d", end, last), err)
	}
	return nil
}
