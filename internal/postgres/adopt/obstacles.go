package adopt

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/postgres/unlogged"
)

// obstacles lists what on this machine would make the move fail once the server has stopped.
// The settings are the replica's, if they are known.
func (a *Adoption) obstacles(ctx context.Context, s *survey.Server, settings []string) (found []string) {
	if info, err := os.Lstat(filepath.Join(a.PGData, "pg_wal")); err != nil || !info.IsDir() {
		found = append(found, "pg_wal is a link: move it into the data directory")
	}
	if err := checkRename(a.PGData, a.home); err != nil {
		found = append(found, fmt.Sprintf("the data can't be moved to %s by a rename: %v", a.ReplicaDir, err))
	}
	if home, _ := filepath.EvalSymlinks(a.home.Name()); strings.HasPrefix(home, a.PGData+"/") { // it was just opened
		found = append(found, "the host's data directory is inside the server's: give the host another")
	}
	if err := unix.Access(filepath.Dir(a.PGData), unix.W_OK); err != nil {
		found = append(found, fmt.Sprintf("%s can't be changed: %v", filepath.Dir(a.PGData), err))
	}
	found = append(found, brokenIncludes(a.PGData, s.ConfigFile)...)
	if err := a.checkTimelines(ctx, s, settings); err != nil {
		found = append(found, err.Error())
	}
	if err := a.home.UseVersion(ctx, s.Version); err != nil {
		found = append(found, err.Error())
	}
	return found
}

// lastObstacles lists what keeps a primary from being stopped now. Only at the cut-over does its replica know its group's settings.
func (a *Adoption) lastObstacles(ctx context.Context, s *survey.Server, settings []string) []string {
	found := a.obstacles(ctx, s, settings)
	if len(s.Unlogged) > 0 && !unlogged.GivenUp(settings) {
		found = append(found, "it has unlogged tables, which every failover would empty: make them logged, or "+unlogged.HowToConsent)
	}
	if err := s.Archiving(settings).Check(); err != nil && !archivecmd.Trusted(archivecmd.ByName(settings)) {
		found = append(found, err.Error())
	}
	if s.Settings["archive_mode"] != "" {
		if err := archive.CheckBacklog(a.PGData); err != nil {
			found = append(found, err.Error())
		}
	}
	return found
}

// checkRename says why a file can't be moved between a directory and a home. The kernel compares the mounts before it looks for the file.
func checkRename(dir string, home *server.Home) error {
	if err := os.Rename(filepath.Join(dir, "no such file"), home.Path("no such file")); !errors.Is(err, fs.ErrNotExist) {
		return errors.Unwrap(err)
	}
	return nil
}
