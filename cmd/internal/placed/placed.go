// Package placed lets an engine's commands find a replica on this machine, and keep it from starting while they move its data.
package placed

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/guard/promise"
	"cellmend/internal/host"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// Replica is one on this machine.
type Replica struct {
	Name   string
	Layout host.Layout
	// Record is the newest that it has of its shard, or nil if it has been in no term.
	Record *api.Record
	// Reached and LostData are as promise.Copies.Reached has them. A log that ends before Reached has gone back in time.
	Reached  shard.Position
	LostData bool
	// Proven is unset if it has not been proven since its machine booted.
	Proven bool
	// CannotFound is why its shard would not start from its data, or nil.
	CannotFound error
	// Running is why it could not be locked. If that is nil, it can't start until Unlock is called.
	Running error
	Unlock  func()
	// Abandoned, if set, is data that the replica's host has set aside. It stands in for the replica's own.
	Abandoned string
}

// DataDir is the replica's data directory.
func (r Replica) DataDir() string { return cmp.Or(r.Abandoned, r.Layout.DataDir(r.Name)) }

const abandonedFlag = "abandoned"

// AllowAbandoned gives a command that uses RunOn the flag that names abandoned data.
func AllowAbandoned(cmd *cobra.Command) {
	cmd.Flags().String(abandonedFlag, "", "take this `directory` of the host's retired/, which has writes that a promoted site lacks")
}

// findAbandoned refuses any directory that a replica may be using.
func (r Replica) findAbandoned(name string) (string, error) {
	dir := filepath.Join(r.Layout.Retired(), filepath.Base(name))
	if _, err := os.Stat(dir); err != nil || !strings.HasPrefix(filepath.Base(name), r.Name+"-") {
		return "", fmt.Errorf("%s has no directory %q of %s", r.Layout.Retired(), filepath.Base(name), r.Name)
	}
	return dir, nil
}

// RunOn gives a command the flags that name a replica, and has it call run with that replica and its one argument.
func RunOn(cmd *cobra.Command, run func(r Replica, argument string) error) {
	r := Replica{Unlock: func() {}}
	cmd.Flags().StringVar(&r.Layout.Data, "data-dir", "", "the host's data directory")
	cmd.Flags().StringVar(&r.Name, "replica", "", "the replica's name, such as s0001-a1")
	_, _ = cmd.MarkFlagRequired("data-dir"), cmd.MarkFlagRequired("replica") // both exist
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if _, err := os.Stat(r.Layout.PromiseDir(r.Name)); err != nil || r.Name != filepath.Base(r.Name) {
			return fmt.Errorf("%s has no replica %q: place it with cellmend apply first", r.Layout.Data, r.Name)
		}
		if flag := cmd.Flags().Lookup(abandonedFlag); flag != nil && flag.Changed {
			if r.Abandoned, err = r.findAbandoned(flag.Value.String()); err != nil {
				return err
			}
			return run(r, args[0])
		}
		lock, err := replica.Lock(r.Layout.Dir(r.Name))
		if r.Running = err; err == nil {
			r.Unlock = func() { _ = lock.Close() } // nothing was written to it
		}
		defer r.Unlock()
		r.read()
		return run(r, args[0])
	}
}

// read leaves out what is lost of a replica's promise and its placement, since its data can still be released.
func (r *Replica) read() {
	turns := sched.NewReal()
	defer turns.Stop()
	_ = turns.Enter(func() { // it has not been stopped
		files := disk.NewOS(turns)
		launch, _ := replica.ReadLaunch(r.Layout.LaunchFile(r.Name))
		copies := promise.Copies{Data: files, Witness: files, DataDir: r.DataDir(), WitnessPath: launch.WitnessPath}
		r.Reached, r.LostData = copies.Reached()
		r.Proven = copies.Proven()
		promise, _ := promise.Read(files, r.Layout.PromiseDir(r.Name))
		registration, _ := host.Placement(files, r.Layout, r.Name)
		r.Record, r.CannotFound = promise.GetRecord(), cannotFound(registration)
	})
}

// cannotFound says why a shard's first term may begin without a replica, and so without the data that it has adopted.
func cannotFound(replica *api.Registration) error {
	const remedy = "a shard starts only from a member's data: have `cellmend apply` place a member on this machine"
	switch id := replica.GetMember().GetId(); {
	case replica.GetObserver():
		return fmt.Errorf("%s is an observer, and %s", id, remedy)
	case replica.GetReplaces() != "":
		return fmt.Errorf("%s is a replacement for %s, and %s", id, replica.GetReplaces(), remedy)
	case replica.GetNoAdoption():
		return fmt.Errorf("%s was placed with no hold, so it starts empty as soon as it can: "+
			"run `cellmend hold fleet`, add a new shard to the fleet file, and adopt into that", replica.GetShard())
	}
	return nil
}
