package adopt

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/sequences"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/settings"
)

// promotingFile says that a release has begun to promote the data. It has what was wrong with the files until then.
const promotingFile = Current + "/promoting"

// succeededFile says that succeed has done all of its work, after which the guard's role may have lost its login.
// It has the log's position, so that it does not count if the replica has run since.
const succeededFile = Current + "/succeeded"

// promoteAlone gives a standby's data the first timeline that its archive has not seen.
func (r *Release) promoteAlone(ctx context.Context, log archive.Log, damage string) error {
	overrides, err := r.home.ReadFile(filepath.Join(currentData, server.OverridesFile))
	if err != nil {
		return err
	}
	given := r.home.ParseOverrides(currentData, overrides)
	method := archivecmd.Of(given)
	if method.Folder != "" {
		method.Fetch = "cp " + method.Folder + "/%f %p"
	}
	if err := r.home.Put(promotingFile, []byte(damage)); err != nil {
		return err
	}
	return r.home.PromoteAlone(ctx, currentData, log.TimelineAt(log.End), cmp.Or(method.Fetch, given["restore_command"], "false"))
}

// succeed does for a primary's data what the shard's next promotion would have done. A replica stops its server as a crash would, and counts
// on that promotion. Data that its guard can't enter must still be able to leave, so what fails is reported.
func (r *Release) succeed(ctx context.Context, stopped Stopped, adoptedHere bool, released *Released) error {
	if err := r.home.RemoveAll(filepath.Join(currentData, server.StandbyFile)); err != nil {
		return err
	}
	position := formatPosition(r.Replica, stopped.Position)
	if done, _ := r.home.ReadFile(succeededFile); string(done) == position { // if it can't be read, the work is done again
		return nil
	}
	r.home.UseSecret(stopped.Secret)
	inherits, log := !stopped.Log.Led, slog.New(slog.DiscardHandler)
	err := r.home.Privately(ctx, currentData, func(ctx context.Context, session *server.Session) error {
		released.Unpassed = sequences.PassPrivately(ctx, r.home, session, func() {}, log)
		if inherits {
			released.Uninherited = settings.TakeOverAlone(ctx, settings.Options{Home: r.home, Session: session, Data: currentData, Log: log}, string(stopped.Secret))
		}
		return nil
	})
	if released.Unpassed = cmp.Or(err, released.Unpassed); ctx.Err() != nil {
		return ctx.Err()
	}
	if inherits {
		released.Uninherited = cmp.Or(err, released.Uninherited)
		// A value that the last primary had reset leaves the one that it hid.
		if _, err := r.home.KeepSettings(currentData, adoptedHere); err != nil {
			return err
		}
	}
	if released.Unpassed == nil && released.Uninherited == nil {
		return r.home.Put(succeededFile, []byte(position))
	}
	return nil
}

// look says what is wrong with the files, and whether a release that was cut short has promoted them, past the end of the log.
func (r *Release) look(ctx context.Context, stopped Stopped) (damage string, promoted bool, err error) {
	known, err := r.home.ReadFile(promotingFile)
	if err == nil {
		promoted, err = r.home.LeftTimeline(ctx, currentData, stopped.Log.TimelineAt(stopped.Log.End))
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", false, err
	case promoted && r.Promotion == nil:
		return "", false, errors.New("a release that was cut short has promoted its data: run that command again")
	case promoted:
		return string(known), true, nil
	}
	damage, err = stopped.Damage(ctx)
	return damage, false, err
}
