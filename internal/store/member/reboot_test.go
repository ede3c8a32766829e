package member_test

import (
	"errors"
	"os"
	"testing"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/store"
)

// forget has global-3 lose a record that global-2 has missed, and leaves the store stopped. The agent that committed it has left.
func (r *rig) forget() *api.Record {
	session, options, image := r.join(), r.Member("global-3"), r.t.TempDir()
	r.commit(session, "before-the-image")
	r.awaitLife(globals()...)
	must(r.t, r.Stop("global-3"))
	must(r.t, os.CopyFS(image, os.DirFS(options.DataDir)))
	r.Start("global-3")
	must(r.t, r.Stop("global-2", "a-store1"))
	forgotten := r.commit(session, "s1")
	must(r.t, r.turns.Enter(session.Leave))
	must(r.t, errors.Join(r.Stop("global-1", "global-3"), r.Wipe("global-3"), os.CopyFS(options.DataDir, os.DirFS(image))))
	return forgotten
}

func TestAMemberOnAnOlderDiskGivesNoTermTwice(t *testing.T) {
	r := newRig(t, 3)
	forgotten := r.forget()
	r.Start("global-2", "global-3")
	session := r.join()
	if again := r.reserve(session, "s1"); again.Term() <= forgotten.GetTerm() || !again.Reopened() {
		t.Errorf("term %s was reserved after term %s", shard.FormatTerm(again.Term()), shard.FormatTerm(forgotten.GetTerm()))
	}
	must(t, r.turns.Enter(func() {
		if !session.Global().Doubts(forgotten.GetTerm()).Precaution {
			t.Error("the reopening is taken for a restore")
		}
	}))
}

// Only the first has the record, so the other two must not make a majority by themselves.
func TestMembersThatAllRebootGoOnFromTheLongestLog(t *testing.T) {
	r := newRig(t, 3)
	record := r.forget()
	must(t, r.Reboot(globals()...))
	r.Start("global-1", "global-2")
	r.keepStarting("global-3")
	r.awaitRecord(record)
}

func TestARestartOrACheckedRebootReopensNothing(t *testing.T) {
	r := newRig(t, 3)
	session := r.join()
	r.commit(session, "s1")
	r.awaitLife(globals()...)
	must(t, errors.Join(r.Stop("global-3"), r.Reboot("global-3")))
	r.Start("global-3")
	r.awaitRunning("global-3")

	must(t, r.Stop(globals()...))
	r.Start("global-2", "global-3")
	if record := r.commit(session, "s1"); shard.Epoch(record.GetTerm()) != 0 {
		t.Errorf("the store gave term %s", shard.FormatTerm(record.GetTerm()))
	}
}

// awaitRunning waits for a member that has rebooted to start, and then for it to have a new write.
func (r *rig) awaitRunning(name string) {
	const shard = "once-it-runs"
	r.commit(r.join(), shard)
	r.awaitLogged(name, shard)
}

func TestALoneMemberThatRebootsHasItsStoreReopened(t *testing.T) {
	r := newRig(t, 1)
	must(t, errors.Join(r.Stop("global-1"), r.Reboot("global-1")))
	r.Start("global-1")
	must(t, r.Ready(""))
	must(t, r.turns.Enter(func() {
		if err := r.admin.Prepare(); !errors.Is(err, store.ErrUnavailable) {
			t.Errorf("an apply could go on before the reopening: %v", err)
		}
	}))
	// An epoch from the clock would outrank any store that had been restored in its place meanwhile.
	if lock := r.reserve(r.join(), "s1"); !lock.Reopened() || shard.Epoch(lock.Term()) != 1 {
		t.Errorf("the store was not reopened in the next epoch, and gave term %s", shard.FormatTerm(lock.Term()))
	}
}
