package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

const adoptedData = adopted + "/" + dataDir

// founder gives an empty replica its first data without a whole copy: a new cluster, or an adopted one.
type founder struct{ e *Engine }

// expectAdoption takes up the plan of an empty replica, if it has one.
func (f founder) expectAdoption() error {
	e := f.e
	plan, err := adopt.Expect(e.life, e.home)
	e.set(func() { e.adoption = plan })
	return err
}

// TakeVerifier implements engine.VerifierTaker.
func (f founder) TakeVerifier(verifier string) { f.e.opts.Password = verifier }

// Seed implements engine.Engine. The first entry is the shutdown checkpoint of
// the adopted data if there is any, and else of a new cluster.
func (e *Engine) Seed(term uint64) error {
	return e.change("making the first data", func() error {
		if e.look().ledger != nil {
			return errors.New("the log is not empty")
		}
		dir, secret := adopted, server.NewSecret()
		switch plan := e.adoption; {
		case plan != nil && plan.Standby:
			return errors.New("it is to adopt a standby, and the primary's server has not been given to any replica")
		case plan != nil:
			handed, err := adopt.Ask(e.life, e.home, adopt.Request{Settings: e.settings.ServerSettings()})
			if err != nil {
				return err
			}
			if err := e.archive.Aside.TakeQueue(adoptedData); err != nil {
				return err
			}
			secret = handed.Secret
		default:
			dir = "new"
			if err := e.home.MakeDir(dir); err != nil {
				return err
			}
			if err := e.home.InitIn(e.life, filepath.Join(dir, dataDir), e.settings.Locale(), e.opts.Password, secret); err != nil {
				return err
			}
		}
		control, err := e.home.ReadControl(e.life, filepath.Join(dir, dataDir))
		if err != nil {
			return err
		}
		return founder{e}.found(dir, control, term, secret, func(written, log wal.Files) error {
			return adopt.KeepSlotWAL(e.home, filepath.Join(dir, dataDir), written, log, control.Checkpoint)
		})
	})
}

// origin answers a replica with no log. One that has adopted the same data can
// begin its own from this, and any other needs a whole copy.
func (f founder) origin(v view) (*api.Chunk, error) {
	first := v.Eras[0]
	if first.Begin < v.log.Start() {
		return nil, engine.ErrNeedsCopy
	}
	backlog, unlisted := f.e.archive.Aside.Backlog()
	slotWAL, unread := adopt.ReadSlotWAL(v.log, first.Begin)
	plan, unplanned := adopt.ReadPlan(f.e.home, adopt.Current)
	if err := errors.Join(unlisted, unread, unplanned); errors.Is(err, archive.ErrLongBacklog) || errors.Is(err, adopt.ErrLongSlotWAL) {
		return nil, engine.ErrNeedsCopy
	} else if err != nil {
		return nil, err
	}
	head := preface{System: v.System, Secret: v.Secret, Eras: []era{first}, Backlog: backlog, SlotWAL: slotWAL}
	if plan != nil {
		head.Meaning, head.Altered = plan.Meaning, plan.Altered
	}
	return &api.Chunk{Data: head.encode()}, nil
}

func (f founder) join(origin preface) error {
	e := f.e
	plan := e.adoption
	if plan == nil || len(origin.Eras) != 1 {
		return engine.ErrNeedsCopy
	}
	first := origin.Eras[0]
	if !plan.Standby || plan.System != origin.System {
		_, _ = adopt.Ask(e.life, e.home, adopt.Request{Declined: true}) // it may have gone
		return engine.ErrNeedsCopy
	}
	if _, err := adopt.Ask(e.life, e.home, adopt.Request{Checkpoint: first.Begin, Meaning: origin.Meaning, Altered: origin.Altered}); err != nil {
		return err
	}
	control, err := e.home.ReadControl(e.life, adoptedData)
	if err != nil {
		return err
	}
	if control.System != origin.System || control.Timeline != first.Timeline || control.Checkpoint != first.Begin {
		e.opts.Log.Warn("the adopted data is not the same as the shard's, and is left aside", "dir", e.home.Path(adopted))
		return engine.ErrNeedsCopy
	}
	if err := e.archive.Aside.TakeBacklog(origin.Backlog, control.SegmentSize); err != nil {
		return err
	}
	return f.found(adopted, control, first.Term, origin.Secret, func(_, log wal.Files) error { return origin.SlotWAL.Keep(log, first.Begin) })
}

// found gives the data in dir a log of one entry, and makes it current. addEarlier puts any earlier segments in the log's directory.
func (f founder) found(dir string, control server.Control, term uint64, secret server.Secret, addEarlier func(written, log wal.Files) error) error {
	e := f.e
	if !control.Clean {
		return errors.New("the data was not shut down cleanly")
	}
	data := filepath.Join(dir, dataDir)
	written := wal.Files{Dir: e.home.Path(filepath.Join(data, "pg_wal")), Size: control.SegmentSize, Timeline: control.Timeline}
	if err := e.home.RemoveAll(filepath.Join(dir, logDir)); err != nil {
		return err
	}
	log, err := wal.CreateFrom(e.home.Path(filepath.Join(dir, logDir)), written, control.Checkpoint)
	if err != nil {
		return err
	}
	defer log.Release()
	if err := addEarlier(written, log.Files); err != nil {
		return fmt.Errorf("keeping the WAL that its logical slots need: %w", err)
	}
	ancestry, err := e.home.ReadFile(filepath.Join(data, "pg_wal", stream.HistoryName(control.Timeline)))
	if err != nil && (control.Timeline > 1 || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	book := ledger{
		System: control.System, Secret: secret, SegmentSize: control.SegmentSize, Ancestry: string(ancestry), Sealed: log.End(), Data: sound,
		Eras: []era{{Term: term, Timeline: control.Timeline, Begin: control.Checkpoint}}, Founding: dir == adopted,
	}
	err = errors.Join(e.home.Put(filepath.Join(dir, ledgerFile), book.encode()), e.home.Put(filepath.Join(data, standbyFile), nil))
	if err := errors.Join(err, e.home.SyncTree(dir)); err != nil {
		return err
	}
	return e.makeCurrent(dir)
}

// boundBySlots lowers a position to the oldest WAL that a logical slot needs. An adopted cluster's slots are published only
// once its first term has a write quorum, so until then all that its log began with is kept, unless they seem to have been dropped.
func (v view) boundBySlots(at wal.LSN) wal.LSN {
	const publishedWithin = 256 << 20
	origin := v.Eras[0].Begin
	if begunEarlier := v.log.Start() < v.SegmentSize.Floor(origin); begunEarlier && v.slots.Set == nil && v.end < origin+publishedWithin {
		return v.log.Start()
	}
	return v.slots.Set.Bound(at)
}

// makeCurrent puts dir, which is on disk, in the place of the present data.
func (e *Engine) makeCurrent(dir string) error {
	return e.replaceData(func() error { return e.backups.place(dir) })
}

// replaceData stops the server, has place exchange the data, and takes up the result.
func (e *Engine) replaceData(place func() error) error {
	e.leadership.stop()
	e.supervision.stop()
	defer e.holdLog()()
	e.set(func() { e.rewrites, e.replayLimit = e.rewrites+1, e.commit+1 }) // admits nobody
	e.front.Drop()
	return e.load(func() error { return errors.Join(e.settings.ForgetOverrides(), place()) })
}
