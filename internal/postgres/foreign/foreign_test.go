package foreign

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/backupplan"
)

func spec(shard string, settings ...string) *api.Spec {
	return &api.Spec{Shard: shard, Declaration: &api.Declaration{Settings: settings}}
}

func backedUp(shard, repository, credentials string) *api.Spec {
	var settings []string
	for name, value := range (&backupplan.Plan{Repository: map[string]string{"path": repository}, Credentials: credentials}).For(shard).Settings() {
		settings = append(settings, name+"="+value)
	}
	return spec(shard, settings...)
}

func TestOnlyOtherShardsFilesAreHidden(t *testing.T) {
	for name, c := range map[string]struct {
		specs func(dir string) []*api.Spec
		// Each lists files. Those that are later do not exist when the walls are made.
		shown, hidden, later string
	}{
		"the usual archive, with nothing declared": {
			shown: "usual/s0001/a usual/scripts/push", hidden: "usual/s0002/a usual/pay/s10000/a", later: "usual/s0003/a",
		},
		"a repository of pgBackRest's own layout": {
			shown: "mount/pay/backup/s0001/a mount/notes", hidden: "mount/pay/backup/s0002/a mount/archive/s0002/a",
		},
		"pgBackRest's spool, where it makes a shard's folder by itself": {
			shown: "mount/archive mount/archive/s0002/out/a.ok",
		},
		"an archive in which one shard imitates a spool": {
			hidden: "mount/archive/s0002/out/a.ok mount/archive/s0003/a mount/archive/s0003/out/a.ok",
		},
		"the shard's own group": {
			specs: func(dir string) []*api.Spec {
				return []*api.Spec{backedUp("s0001", dir+"/repo", dir+"/keys/{shard}.conf")}
			},
			shown: "repo/s0001/a keys/s0001.conf keys/ca.pem", hidden: "repo/s0002/a keys/s0002.conf", later: "repo/s0003/a keys/s0003.conf",
		},
		"other groups": {
			specs: func(dir string) []*api.Spec {
				return []*api.Spec{
					backedUp("s0001", dir+"/repo", dir+"/keys/common.conf"), backedUp("s0002", dir+"/other", dir+"/keys/two.conf"), backedUp("s0003", dir+"/repo", dir+"/keys/common.conf"),
					spec("s0004", "archive_command=cellmend-postgres archive "+dir+"/four %p"), spec("s0005", "archive_command=envdir "+dir+"/env/s0005/vars wal-g wal-push %p"),
				}
			},
			shown: "repo/s0001/a keys/common.conf", hidden: "other/s0002/a keys/two.conf four/a env/s0005/vars/KEY",
		},
		"an archive that is the usual folder itself": {
			specs: func(dir string) []*api.Spec {
				return []*api.Spec{spec("s0001", "archive_command=cellmend-postgres archive "+dir+"/usual %p")}
			},
			shown: "usual usual/a", hidden: "usual/s0002/a",
		},
		"an undeclared archive that is the usual folder itself": {shown: "usual usual/cellmend-cluster-1"},
	} {
		dir, err := os.MkdirTemp("", "foreign") // a plan's path must be a plain word
		if err != nil {
			t.Fatal(err)
		}
		defer os.RemoveAll(dir)
		for _, file := range strings.Fields(c.shown + " " + c.hidden) {
			if path := filepath.Join(dir, file); file != "usual" && file != "mount/archive" {
				if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
					t.Fatal(err)
				}
			}
		}
		var specs []*api.Spec
		if c.specs != nil {
			specs = c.specs(dir)
		}
		walls := Finder{Shard: "s0001", Archive: dir + "/usual", Searched: []string{dir + "/mount"}}.Walls(specs).Survey()
		for files, hidden := range map[string]bool{c.shown: false, c.hidden + " " + c.later: true} {
			for _, file := range strings.Fields(files) {
				if walls.Refuses(filepath.Join(dir, file)) != hidden {
					t.Errorf("%s: %s is hidden: %v", name, file, !hidden)
				}
			}
		}
	}
}
