package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/pgbackrest"
)

// strictPgBackRest wraps the installed program, which may be older, in the rule that 2.60 added: by default,
// restore and expire fail on a backup whose manifest notes a wrong checksum.
const strictPgBackRest = `#!/bin/sh
for argument; do
	case $argument in
	--repo1-path=*) repository=${argument#*=} ;;
	restore | expire) strict=${PGBACKREST_CHECKSUM_PAGE_ERROR:-y} ;;
	esac
done
if [ "$strict" = y ] && grep -qs '"checksum-page":false' "$repository"/backup/*/*/backup.manifest; then
	echo "ERROR: [026]: a page's checksum is wrong"
	exit 26
fi
exec %s "$@"
`

func TestABackupWithAForgivenChecksumIsRestoredAndExpiredByAStrictPgBackRest(t *testing.T) {
	installed, err := exec.LookPath(pgbackrest.Program)
	if err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	must(t, errors.Join(os.Chmod(dir, 0o755), os.WriteFile(filepath.Join(dir, pgbackrest.Program), fmt.Appendf(nil, strictPgBackRest, installed), 0o755)))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	a, b, _, repository := newBackedUpPair(t, backupplan.Plan{KeepFull: 1})
	must(t, a.engine.home.Put(filepath.Join(currentData, "global/extension_history"), bytes.Repeat([]byte("h"), 2600)))
	if failure := a.askForBackup(true).GetFailure(); failure != "" {
		t.Fatal(failure)
	}
	if said := b.restoreStep(api.RestoreStep_RESTORE_STEP_PREPARE, 0); said.GetPrepared() == nil {
		t.Fatalf("a restore gave %v", said)
	}
	eventually(t, "the earlier backup has expired", func() bool {
		kept, _ := filepath.Glob(filepath.Join(repository, "s1/backup/s1/2*"))
		return len(kept) == 1
	})
}
