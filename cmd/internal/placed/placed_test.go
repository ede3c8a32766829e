package placed

import (
	"errors"
	"os"
	"testing"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/sched"
)

func place(layout host.Layout, replica *api.Registration) error {
	id := replica.GetMember().GetId()
	value, err := replica.MarshalVT()
	if err = errors.Join(err, os.MkdirAll(layout.PromiseDir(id), 0o700)); err != nil {
		return err
	}
	turns := sched.NewReal()
	defer turns.Stop()
	stopped := turns.Enter(func() {
		var slot *disk.Slot
		if slot, _, err = disk.OpenSlot(disk.NewOS(turns), layout.PlacementFile(id)); err == nil {
			err = errors.Join(slot.Store(value), slot.Close())
		}
	})
	return errors.Join(stopped, err)
}

func TestOnlyAMemberCanFoundItsShard(t *testing.T) {
	for kind, replica := range map[string]*api.Registration{
		"member": {}, "observer": {Observer: true}, "replacement": {Replaces: "s0001-a2"}, "member that was placed with no hold": {NoAdoption: true},
	} {
		replica.Member = &api.Member{Id: "s0001-a1"}
		layout := host.Layout{Data: t.TempDir()}
		if err := place(layout, replica); err != nil {
			t.Fatal(err)
		}
		var found Replica
		cmd := new(cobra.Command)
		RunOn(cmd, func(r Replica, _ string) error { found = r; return nil })
		cmd.SetArgs([]string{"data", "--data-dir", layout.Data, "--replica", "s0001-a1"})
		if err := cmd.Execute(); err != nil || (found.CannotFound == nil) != (kind == "member") {
			t.Errorf("for the %s, got %v, and the error %v", kind, found.CannotFound, err)
		}
	}
}
