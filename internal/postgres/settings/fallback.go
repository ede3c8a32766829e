package settings

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// filesEvery is how often a running server's files are looked at, and startPoll how often a starting server is.
	filesEvery, startPoll = time.Second, 5 * time.Millisecond
	// readPatience is how long a postmaster gets to read its files.
	readPatience = time.Minute

	// unappliedQuery names each setting whose value in the files is wrong or waits for a restart. A line that has no name gives a question mark.
	unappliedQuery = server.Briefly + `select string_agg(lower(coalesce(name, nullif(split_part(error, '"', 2), ''), '?')), ' ')
		from pg_file_settings where error is not null`
)

// Fallback is a way to start a server that its own files keep from starting: from copies of files that have worked.
type Fallback struct {
	good, refused files
	// alert says what has changed, and what the server said of that.
	alert string
}

// run is one run of the server.
type run struct {
	process *server.Process
	// files are those that it read at its start.
	files files
	// fallback is nil if those were its own, and once the operator has corrected its own.
	fallback *Fallback
}

// attempt is what a start on the operator's own files was given.
type attempt struct {
	declaration *declaration
	files       files
}

// changedSinceAttempt reports whether the settings are no longer those that were last tried. That start's failure then says nothing
// of the present ones. The caller holds writing.
func (k *Keeper) changedSinceAttempt() bool {
	return k.attempt.declaration != k.declaration.Load() || !k.attempt.files.equal(k.readFiles())
}

// Fallbacks returns those that are worth a try after a start has failed for this reason, the newest first.
func (k *Keeper) Fallbacks(why error) (found []*Fallback) {
	k.writing.Lock()
	defer k.writing.Unlock()
	kept, own := k.readCopies(), k.readFiles()
	for _, good := range []files{kept.Loaded, kept.Started} {
		if len(good) > 0 && !good.equal(own) {
			alert := fmt.Sprintf("it runs on an earlier copy of its settings, since it did not start after a change to %s (%v): "+
				"correct that, and restart it", strings.Join(k.changes(good, own), ", "), why)
			found = append(found, &Fallback{good: good, refused: own, alert: strings.ToValidUTF8(alert, "?")})
		}
	}
	return found
}

// changes names the files that differ from their copies, each with the settings that do. It gives no values, since those may be secret.
func (k *Keeper) changes(good, own files) (changed []string) {
	for _, file := range differing(good, own, func(a, b []byte) bool { return string(a) == string(b) }) {
		was, now := k.home.ParseOverrides(k.opts.Data, good[file]), k.home.ParseOverrides(k.opts.Data, own[file])
		if names := differing(was, now, func(a, b string) bool { return a == b }); len(names) > 0 {
			file = strings.Join(names, " and ") + " in " + file
		}
		changed = append(changed, file)
	}
	return changed
}

// differing returns the keys, in order, that only one of two maps has, or that have different values.
func differing[V any](a, b map[string]V, same func(V, V) bool) []string {
	keys := slices.Concat(slices.Collect(maps.Keys(a)), slices.Collect(maps.Keys(b)))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		x, inA := a[key]
		y, inB := b[key]
		return inA && inB && same(x, y)
	})
}

// Start starts a server on the data, which may have come from another replica with that one's files. The fallback may be nil.
//
// A fallback's copies take the place of the operator's files only until the server has read them. So the files stay
// as the operator left them, each start tries them first, and a reload takes from them whatever it can.
//
// The fallback is left out if the settings have changed since they failed. The change may be the cure, and the copies would get the credit.
func (k *Keeper) Start(ctx context.Context, fallback *Fallback, output io.Writer, cleared server.Clearance) (*server.Process, error) {
	k.writing.Lock()
	defer k.writing.Unlock()
	k.latest.Store(new(run))
	err := errors.Join(k.putBack(), k.enforce())
	if fallback != nil && k.changedSinceAttempt() {
		fallback = nil
	}
	if err == nil && fallback != nil {
		// The copies may be older than the declaration.
		err = errors.Join(k.substitute(fallback.good), k.enforce())
	}
	var process *server.Process
	if err != nil {
		err = fmt.Errorf("writing the server's settings: %w", err)
	} else if process, err = k.home.Start(ctx, k.opts.Data, k.ServerSettings(), output, cleared); err == nil {
		k.latest.Store(&run{process: process, files: k.readFiles(), fallback: fallback})
	}
	if k.unloaded = false; fallback == nil {
		k.attempt = attempt{k.declaration.Load(), k.readFiles()}
		return process, err
	}
	if err == nil {
		k.awaitRead(ctx, process)
	}
	if stuck := k.putBack(); stuck != nil && err == nil {
		return nil, errors.Join(stuck, process.Kill())
	}
	return process, err
}

// awaitRead waits until a new postmaster has read its files, which it does before it writes its lock file, or has ended.
func (k *Keeper) awaitRead(ctx context.Context, process *server.Process) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for sched.Rest(ctx, startPoll) {
		select {
		case <-process.Exited():
			return
		default:
		}
		if _, missing := k.home.Stat(k.inData("postmaster.pid")); missing == nil {
			return
		}
	}
}

// Fallback says why the latest server was started from copies of its files, or returns nothing.
func (k *Keeper) Fallback() string {
	if fallback := k.latest.Load().fallback; fallback != nil {
		return fallback.alert
	}
	return ""
}

// fileWatch is what has been done about one run's files.
type fileWatch struct {
	process *server.Process
	// judged has the files as they were last dealt with. It is nil until the start has been.
	judged files
}

// watchFiles keeps the copies up to date, and ends the report of a fallback once the operator has corrected the files.
func (k *Keeper) watchFiles(ctx context.Context) {
	var watch fileWatch
	rounds := k.home.Lull.Rounds(server.FallbackLoop, server.SettingsChanged)
	for rest, settled := compareSoon, false; rounds.Rest(ctx, rest, settled); {
		now, latest := k.opts.Replica.Snapshot(), k.latest.Load()
		if watch.process != latest.process {
			watch = fileWatch{process: latest.process}
		}
		if rest, settled = compareSoon, false; !now.Up || now.Process != latest.process {
			continue
		}
		// What fails, as for a lock or a full disk, is tried again.
		if rest = filesEvery; watch.judged == nil && k.noteStart(ctx, latest) == nil {
			watch.judged = latest.files
		}
		if watch.judged == nil || latest.fallback == nil && k.unchanged(watch.judged) {
			settled = watch.judged != nil && watch.judged.allAtTop()
			continue
		}
		if own := k.readFiles(); latest.fallback != nil {
			k.noteCorrection(ctx, latest, own)
		} else if k.noteChange(ctx, latest, own) == nil {
			watch.judged = own
		}
	}
}

// noteStart is for a server that has come up. One that fell back is given all that it can take from its own files.
func (k *Keeper) noteStart(ctx context.Context, r *run) error {
	if r.fallback != nil {
		return r.process.Reload()
	}
	libraries, _ := k.opts.Session.Row(ctx, server.LibrariesQuery) // without them, no failure is put down to the machine
	return k.whileLatest(r, func() error { return k.writeCopies(copies{Started: r.files, Libraries: libraries}) })
}

// HasRunWithItsLibraries reports whether the operator's settings name just the libraries that a server last started with.
// One that is missing then is no slip of the operator's, unless the slip has been corrected since the start that failed.
func (k *Keeper) HasRunWithItsLibraries(ctx context.Context) bool {
	k.writing.Lock()
	defer k.writing.Unlock()
	named, err := k.home.Libraries(ctx, k.opts.Data)
	return err == nil && slices.Equal(named, k.readCopies().Libraries) && !k.changedSinceAttempt()
}

// noteChange keeps a copy of changed files, unless they have a line that the server refuses.
func (k *Keeper) noteChange(ctx context.Context, r *run, own files) error {
	if loads := k.home.CheckSettings(ctx, k.opts.Data) == nil; !loads || !k.unchanged(own) {
		return ctx.Err()
	}
	return k.whileLatest(r, func() error {
		kept := k.readCopies()
		if kept.Loaded = own; own.equal(kept.Started) {
			kept.Loaded = nil
		}
		return k.writeCopies(kept)
	})
}

// whileLatest does some work on the files, unless the server has ended, after which they may be a copy's or a rewind's.
func (k *Keeper) whileLatest(r *run, work func() error) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	select {
	case <-r.process.Exited():
		return nil
	default:
		return work()
	}
}

// noteCorrection ends the report of a fallback if the files have changed, and now say just what the server runs with.
// Any other correction takes a restart to prove.
func (k *Keeper) noteCorrection(ctx context.Context, r *run, own files) {
	if own.equal(r.fallback.refused) {
		return
	}
	row, err := k.opts.Session.Row(ctx, unappliedQuery)
	if err != nil {
		return
	}
	unapplied := slices.DeleteFunc(strings.Fields(row[0]), func(name string) bool {
		return k.home.Reserved(k.opts.Data, name) || raises(r.process, name)
	})
	if len(unapplied) == 0 && k.latest.CompareAndSwap(r, &run{process: r.process, files: r.files}) {
		k.opts.Replica.Changed()
	}
}
