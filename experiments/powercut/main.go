// Command powercut checks that a simdb fleet keeps what it has acknowledged while its machines' power is cut.
//
//	powercut load CELLMEND.YAML DURATION
//	powercut disk HOST-DATA-DIR WITNESS-DIR
//
// The first runs on a machine that stays up, and checks every answer. The second runs on a machine
// after a cut, before its replicas start. It needs their witnesses from before the cut, so it suits
// a test rig that drops unsynced data and spares the tmpfs. It checks each disk by itself, which
// the load can't, since one copy of a write is enough to hide the loss of another.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/client"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/host"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/simdb"
)

func main() {
	err := errors.New("the commands are: load CELLMEND.YAML DURATION, and disk HOST-DATA-DIR WITNESS-DIR")
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "load":
		err = load(args[1], args[2])
	case len(args) == 3 && args[0] == "disk":
		turns := sched.NewReal()
		_ = turns.Enter(func() { err = checkDisks(turns, host.Layout{Data: args[1], Witness: args[2]}) }) // Nothing stops it.
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "powercut:", err)
		os.Exit(1)
	}
}

const writersPerShard = 3

func load(configPath, duration string) error {
	length, err := time.ParseDuration(duration)
	options, optionsErr := client.LoadOptions(configPath, "")
	if err := errors.Join(err, optionsErr); err != nil {
		return err
	}
	// No call gives up, so each has a known outcome.
	options.Timeout = 5 * time.Minute
	ctx, end := context.Background(), time.Now().Add(length)
	fleet, err := client.New(ctx, options)
	if err != nil {
		return err
	}
	defer fleet.Close()
	var writers errgroup.Group
	var acknowledged atomic.Int64
	for _, name := range fleet.Shards() {
		for range writersPerShard {
			key := fmt.Sprintf("{@%s}%d", name, rand.Int64())
			writers.Go(func() error { return write(ctx, fleet, key, end, &acknowledged) })
		}
	}
	err = writers.Wait()
	fmt.Println(acknowledged.Load(), "writes were acknowledged")
	return err
}

// write counts up in one key, and now and then replaces a value of any length in another.
func write(ctx context.Context, fleet *client.Client, key string, end time.Time, acknowledged *atomic.Int64) error {
	value := ""
	for want, last := int64(1), false; !last; want++ {
		last = time.Now().After(end)
		if got, err := fleet.IncrBy(ctx, key, 1); err != nil || got != want {
			return fmt.Errorf("increment %d of %s gave %d: %w", want, key, got, err)
		}
		acknowledged.Add(1)
		if last || rand.N(20) == 0 {
			if got, _, err := fleet.Get(ctx, key+"v"); err != nil || got != value {
				return fmt.Errorf("%sv has %d bytes, which are not the %d that were written: %w", key, len(got), len(value), err)
			}
			value = strings.Repeat(fmt.Sprint(want, " "), 1<<rand.N(17))
			if err := fleet.Set(ctx, key+"v", value); err != nil {
				return err
			}
			acknowledged.Add(1)
		}
	}
	return nil
}

type idleGate struct{ engine.Gate }

func (idleGate) Changed() {}

func checkDisks(s sched.Scheduler, layout host.Layout) error {
	files := disk.NewOS(s)
	placed, err := host.Placed(files, layout)
	if err != nil {
		return err
	}
	checked := 0
	for _, replica := range placed {
		id := replica.GetMember().GetId()
		witness, err := disk.ReadSlot(files, layout.WitnessPath(id))
		if err != nil || len(witness) < 32 {
			return fmt.Errorf("%s has no witness: %w", id, err)
		}
		db, err := simdb.Open(s, files, layout.DataDir(id), idleGate{}, simdb.Options{})
		if err != nil {
			return err
		}
		// A witness begins with a token and a position, in four numbers.
		told := shard.Position{Term: binary.LittleEndian.Uint64(witness[16:]), Index: binary.LittleEndian.Uint64(witness[24:])}
		if state := db.State(); state.Why(engine.Stopped) != "" || state.Durable.Before(told) {
			return fmt.Errorf("%s had reported %v as durable, and its disk ends at %v. %s", id, told, state.Durable, state.Why(engine.Stopped))
		}
		checked++
	}
	fmt.Println(checked, "disks have all that their witnesses say")
	return nil
}
