package adopt

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
)

// promotingFile says that a release has begun to promote the data. It has what was wrong with the files until then.
const promotingFile = Current + "/promoting"

// promoteAlone gives a standby's data the first timeline that its archive has not seen.
func (r *Release) promoteAlone(ctx context.Context, log archive.Log, damage string) error {
	overrides, err := r.home.ReadFile(filepath.Join(currentData, server.OverridesFile))
	if err != nil {
		return err
	}
	settings := r.home.ParseOverrides(currentData, overrides)
	method := archivecmd.Of(settings)
	if method.Folder != "" {
		method.Fetch = "cp " + method.Folder + "/%f %p"
	}
	if err := r.home.Put(promotingFile, []byte(damage)); err != nil {
		return err
	}
	return r.home.PromoteAlone(ctx, currentData, log.TimelineAt(log.End), cmp.Or(method.Fetch, settings["restore_command"], "false"))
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
