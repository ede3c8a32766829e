package usage

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"cellmend/internal/lab/history"
)

func TestKindsNameNoStrangersCommand(t *testing.T) {
	for want, args := range map[string][]string{
		"kernel":                    nil,
		"other":                     {"/usr/bin/curl", "--user", "name:secret"},
		"cellmend agent":            {"/opt/bin/cellmend", "agent", "--config", "x"},
		"cellmend-postgres replica": {"cellmend-postgres", "replica"},
		"simdb":                     {"simdb", "--dir", "x"},
		"postgres":                  {"/usr/lib/postgresql/15/bin/postgres", "-D", "data"},
		"postgres walsender":        {"postgres: walsender cellmend_guard [local] streaming 0/3000060"},
		"postgres backend":          {"postgres: app shop [local] INSERT"},
	} {
		if got := kindOf(args); got != want {
			t.Errorf("%q is of the kind %q, want %q", args, got, want)
		}
	}
}

func TestWatchAccountsForTheMachineAndItsProbes(t *testing.T) {
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	o := Options{Dir: t.TempDir(), Echo: free.LocalAddr().String(), Peer: free.LocalAddr().String()}
	free.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var sum history.Usage
	var roundTrips, syncs int64
	err = Watch(ctx, o, func(u *history.Usage) {
		if u.Processors.Computing < 0 || u.Counts.Switches < 0 || u.From > time.Now().UnixNano() {
			t.Errorf("the usage runs backward: %+v", u)
		}
		sum.Processors.Add(u.Processors, 1)
		sum.Counts.Add(u.Counts, 1)
		// This test's own process counts as another program.
		if roundTrips, syncs = roundTrips+u.RoundTrips.Count(), syncs+u.Syncs.Count(); roundTrips > 0 && syncs > 0 && u.Kinds["other"].Wakes > 0 {
			cancel()
		}
	})
	if err != nil || !errors.Is(ctx.Err(), context.Canceled) || sum.Processors.All() <= 0 || sum.Counts.Switches <= 0 {
		t.Errorf("Watch gave %v after %d round trips and %d syncs, and counted %+v", err, roundTrips, syncs, sum)
	}
	if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
		t.Errorf("Watch left %v", left)
	}
}
