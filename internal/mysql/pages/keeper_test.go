package pages

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/redo"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

var must = mysqltest.Must

// fixture has the test in the server's place, with one table's file open. Its copy, old, is newer than all that the Keeper has read.
type fixture struct {
	*Keeper
	t     *testing.T
	table *os.File
}

func page(change uint64) []byte {
	content := make([]byte, 16<<10)
	binary.BigEndian.PutUint32(content[spaceAt:], 7)
	binary.BigEndian.PutUint64(content[changeAt:], change)
	binary.BigEndian.PutUint32(content[len(content)-4:], uint32(change))
	content[0] = 1 // Checksums that differ are of an older kind, which is not checked.
	return content
}

// redoFile returns the beginning of one that has only a checkpoint.
func redoFile(checkpoint uint64) []byte {
	const blockBytes = 512
	content := make([]byte, 2*blockBytes-4)
	binary.BigEndian.PutUint64(content[blockBytes+8:], checkpoint)
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content[blockBytes:], crc32.MakeTable(crc32.Castagnoli)))
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	turns, data := sched.NewReal(), filepath.Join(t.TempDir(), "data")
	t.Cleanup(turns.Stop)
	must(t, os.Mkdir(data, 0o700))
	marks := home.Note{Sched: turns, Disk: disk.NewOS(turns), Path: data + ".marks"}
	must(t, Begin(marks))
	k, err := Open(t.Context(), data, marks, Booted())
	must(t, err)
	f := &fixture{Keeper: k, t: t}
	f.run("mkdir d '#innodb_redo'; truncate -s 16K '#innodb_redo/#ib_redo1' '#ib_16384_0.dblwr'")
	f.table, err = os.Create(filepath.Join(data, "d/t.ibd"))
	must(t, err)
	t.Cleanup(func() { f.table.Close(); k.Close() })
	f.flush(1)
	k.Changes.add(7, change{At: 1})
	must(t, errors.Join(k.Watch(), k.Recovered(Server{PID: os.Getpid(), OpenFiles: 100}), k.MarkNew()))
	f.run("cp d/t.ibd ../old")
	f.flush(2)
	f.run("touch '#innodb_redo/#ib_redo1'; sleep 0.02")
	return f
}

func (f *fixture) flush(change uint64) {
	_, err := f.table.WriteAt(page(change), 0)
	must(f.t, err)
}

func (f *fixture) run(script string) {
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = f.data
	must(f.t, cmd.Run())
}

func (f *fixture) reopen() error {
	_, err := Open(f.t.Context(), f.data, f.file, Booted())
	return err
}

func TestEveryWayToPutAFileBackIsFound(t *testing.T) {
	for _, script := range []string{
		"cp ../old d/t.ibd", "cp -p ../old d/t.ibd", "mv ../old d/t.ibd", "rm d/t.ibd; cp ../old d/t.ibd",
		"dd if=../old of=d/t.ibd conv=notrunc", "dd if=../old of=d/t.ibd conv=notrunc; touch -d 2020-01-01 d/t.ibd",
		"mv d ../away; mkdir d; cp ../old d/t.ibd",
	} {
		t.Run(script, func(t *testing.T) {
			f := newFixture(t)
			f.run(script)
			if running, stopped := f.Verify(), f.reopen(); !errors.Is(running, server.ErrDamaged) || !errors.Is(stopped, server.ErrDamaged) {
				t.Fatalf("under a server it found %v, and before a start %v", running, stopped)
			}
		})
	}
}

func TestAFileThatWasOverwrittenBeforeTheServersLastWorkIsFound(t *testing.T) {
	f := newFixture(t)
	if !f.Marks["d/t.ibd"].Sealed {
		t.Skip("this file system takes no seal")
	}
	f.run("cp ../old d/t.ibd; touch '#innodb_redo/#ib_redo1'")
	if err := f.reopen(); !errors.Is(err, server.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestAWriteThatFailedOnAFullDiskIsNoDamage(t *testing.T) {
	f := newFixture(t)
	must(t, NoteFullDisk(f.data))
	// That is what ext4 does about it.
	must(t, errors.Join(f.table.Truncate(32<<10), f.table.Truncate(16<<10)))
	must(t, errors.Join(f.reopen(), f.Verify()))
	f.flush(0)
	if err := f.reopen(); !errors.Is(err, server.ErrDamaged) {
		t.Fatalf("an older page gave %v", err)
	}
}

func TestAMovedDirectoryIsJudgedByItsPages(t *testing.T) {
	f := newFixture(t)
	f.checkpoint = 2
	must(t, f.Scrub(t.Context()))
	f.run("cd ..; mv data away; cp -r away data")
	must(t, f.reopen())
	f.run("cp ../old d/t.ibd")
	if err := f.reopen(); err == nil || !strings.Contains(err.Error(), "older") {
		t.Fatal(err)
	}
}

func TestWhatChangesNoPageIsNoDamage(t *testing.T) {
	for _, script := range []string{
		"chmod -R go= .", "cat d/t.ibd", "mv d/t.ibd d/u.ibd; mv d/u.ibd d/t.ibd; touch */#ib_redo1", "rm d/t.ibd",
	} {
		t.Run(script, func(t *testing.T) {
			f := newFixture(t)
			if strings.HasPrefix(script, "rm") {
				f.noteDropped(redo.Record{Effect: redo.Deleted, Space: f.Marks["d/t.ibd"].Space}) // A server logs that first.
			}
			f.run(script)
			must(t, errors.Join(f.Verify(), f.MarkNew(), f.reopen()))
		})
	}
}

func TestOnlyAnotherProgramModifiesAFileThatTheServerHasNotChanged(t *testing.T) {
	f := newFixture(t)
	must(t, errors.Join(f.table.Close(), f.Verify()))
	// A Verify that overlaps with a file's marking leaves that due again.
	f.Changes, f.unmarked["d/t.ibd"] = changes{}, true
	must(t, errors.Join(f.MarkNew(), f.Verify()))
	f.run("dd if=../old of=d/t.ibd conv=notrunc")
	if err := f.Verify(); !errors.Is(err, server.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestAServerMayCloseAFileToOpenThoseOfItsSessions(t *testing.T) {
	f := newFixture(t)
	f.run("mkdir '#innodb_temp'; cd '#innodb_temp'; touch $(seq -f temp_%g.ibt 100)")
	must(t, f.Verify())
	f.run(": >> d/t.ibd")
	must(t, f.Verify())
}

func TestAServerMayDieAsItFlushes(t *testing.T) {
	f := newFixture(t)
	must(t, os.WriteFile(filepath.Join(f.data, "#ib_16384_0.dblwr"), page(3), 0o600))
	f.run("sleep 0.02")
	f.flush(3)
	must(t, errors.Join(f.table.Close(), f.Verify(), f.reopen()))
}

func TestADiskMayKeepACheckpointAndLoseItsTime(t *testing.T) {
	f := newFixture(t)
	must(t, os.WriteFile(filepath.Join(f.data, "#innodb_redo/#ib_redo1"), redoFile(4), 0o600))
	must(t, os.WriteFile(filepath.Join(f.data, "#ib_16384_0.dblwr"), page(3), 0o600))
	f.run("sleep 0.02")
	f.flush(3)
	must(t, errors.Join(f.table.Close(), f.reopen()))
}

func TestTheLastWriteOfACleanShutdownIsNoDamage(t *testing.T) {
	f := newFixture(t)
	f.run("truncate -s 16K " + systemFile)
	must(t, errors.Join(f.Verify(), f.MarkNew()))
	const put = " | dd bs=1 conv=notrunc status=none "
	must(t, os.WriteFile(filepath.Join(f.data, "#innodb_redo/#ib_redo1"), redoFile('9'), 0o600))
	f.run("sleep 0.02; printf 9" + put + "seek=33 of=" + systemFile)
	must(t, f.reopen())
	f.run("printf 8" + put + "seek=33 of=" + systemFile)
	if err := f.reopen(); !errors.Is(err, server.ErrDamaged) {
		t.Fatalf("the file of an earlier shutdown gave %v", err)
	}
}

func TestASweepReadsTheWholeLedgerHoweverLongThatTakes(t *testing.T) {
	f := newFixture(t)
	must(t, f.Verify())
	space := f.passed["d/t.ibd"].space
	for page := range uint32(ledgerPages) {
		f.Ledger.add(space, change{Page: page})
	}
	// Only once a sample would have ended are the pages known to have been newer.
	slowly := sync.OnceFunc(func() {
		time.Sleep(roundSample)
		for page := range uint32(ledgerPages) {
			f.Ledger.add(space, change{page, 1})
		}
	})
	if err := f.Sweep(t.Context(), slowly); !errors.Is(err, server.ErrDamaged) {
		t.Fatalf("the sweep ended with %v", err)
	}
}
