package onnode

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/deploy/kubernetes/parcel"
	"cellmend/internal/pki"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// program stands for cellmend. It notes each start, and joins under its token's name.
const program = `#!/bin/sh
here=$(dirname "$0")/..
case $1 in
join)
  [ ! -e "$4/retired" ] || { cat "$4/retired" >&2; exit 1; }
  [ -e "$4/cellmend.yaml" ] || { [ -n "$CELLMEND_JOIN_TOKEN" ] && mkdir -p "$4" && echo "$CELLMEND_JOIN_TOKEN" > "$4/cellmend.yaml"; } || exit 1
  echo "{\"name\": \"$(cat "$4/cellmend.yaml")\"}" ;;
*)
  trap 'exit 1' USR1
  trap 'exit 0' TERM
  echo $$ >> "$here/started-$5"
  while :; do sleep 0.02; done ;;
esac
`

type testNode struct {
	t *testing.T
	Anchor
}

func newNode(t *testing.T) *testNode {
	n := &testNode{t, Anchor{Disk: Disk(t.TempDir()), Secret: t.TempDir(), Programs: t.TempDir(), Image: "first"}}
	check(t, os.WriteFile(filepath.Join(n.Programs, "cellmend"), []byte(program), 0o600))
	return n
}

func (n *testNode) deliver(d parcel.Delivery) error {
	sealed, err := parcel.Seal(d)
	check(n.t, err)
	check(n.t, parcel.Files{"control": sealed, "host": sealed}.Write(n.Secret))
	return n.Deliver()
}

func (n *testNode) supervise(role parcel.Role) *Supervisor {
	s := &Supervisor{Disk: n.Disk, Role: role, Witnesses: "/dev/shm"}
	listener, err := new(net.ListenConfig).Listen(n.t.Context(), "tcp", "127.0.0.1:0")
	check(n.t, err)
	ended := make(chan error)
	go func() { ended <- s.Run(n.t.Context(), listener) }()
	n.t.Cleanup(func() { check(n.t, <-ended) })
	return s
}

func (n *testNode) await(what string, test func() bool) {
	n.t.Helper()
	for began := time.Now(); !test(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			n.t.Fatal("gave up waiting for", what)
		}
	}
}

// started waits until a part has started so many times, and returns its latest process.
func (n *testNode) started(name string, times int) int {
	n.t.Helper()
	var pids []string
	n.await("a start of "+name, func() bool {
		text, _ := os.ReadFile(filepath.Join(string(n.Disk), "started-"+name)) // it has not started yet
		pids = strings.Fields(string(text))
		return len(pids) >= times
	})
	if len(pids) != times {
		n.t.Fatalf("%s has started %d times, not %d", name, len(pids), times)
	}
	pid, err := strconv.Atoi(pids[times-1])
	check(n.t, err)
	return pid
}

func TestOnlyAPartThatEndsOrChangesIsStartedAgain(t *testing.T) {
	n := newNode(t)
	agent, store := parcel.Unit{Kind: "agent", Name: "agent"}, parcel.Unit{Kind: "store", Name: "store", Data: "store.0"}
	check(t, n.deliver(parcel.Delivery{Units: []parcel.Unit{agent, store}}))
	n.supervise(parcel.Control)
	n.started("store", 1)
	check(t, syscall.Kill(n.started("agent", 1), syscall.SIGKILL))
	n.started("agent", 2)
	n.started("store", 1)

	store.Store = "changed"
	check(t, n.deliver(parcel.Delivery{Units: []parcel.Unit{agent, store}}))
	member := n.started("store", 2)
	n.started("agent", 2)

	n.Image = "second"
	check(t, n.deliver(parcel.Delivery{Units: []parcel.Unit{agent}}))
	n.started("agent", 3)
	if syscall.Kill(member, 0) == nil {
		t.Error("a member that has moved away still runs")
	}
}

func TestARetiredHostJoinsAfresh(t *testing.T) {
	n := newNode(t)
	check(t, n.deliver(parcel.Delivery{Address: "node", Token: "old"}))
	s := n.supervise(parcel.Host)
	host := n.started("old", 1)
	check(t, n.deliver(parcel.Delivery{Address: "node"}))
	n.await("the token's end", func() bool { _, d := s.current(); return d.Token == "" })
	check(t, os.WriteFile(n.Disk.of(parcel.Host, "config-node", "retired"), []byte(pki.ErrRetired.Error()), 0o600))
	check(t, syscall.Kill(host, syscall.SIGUSR1))
	n.await("its call for a token", func() bool { r, _ := s.current(); return r.NeedsToken && r.Host == "" })
	check(t, n.deliver(parcel.Delivery{Address: "node", Token: "new"}))
	n.started("new", 1)
}

func TestANodeRefusesAnotherFleet(t *testing.T) {
	n := newNode(t)
	check(t, n.deliver(parcel.Delivery{Fleet: "first"}))
	n.Image = "second"
	if n.deliver(parcel.Delivery{Fleet: "second"}) == nil {
		t.Error("it was taken")
	}
	_, kept, err := readDelivery(n.Disk.delivery(parcel.Control))
	if stamp, _ := os.ReadFile(n.Disk.stamp()); err != nil || kept.Fleet != "first" || string(stamp) != "first" {
		t.Error(kept, string(stamp), err)
	}
}

func TestANodeRefusesADeliveryFromBeforeAMove(t *testing.T) {
	n := newNode(t)
	check(t, n.deliver(parcel.Delivery{Fleet: "fleet", Moves: 2}))
	if n.deliver(parcel.Delivery{Fleet: "fleet", Moves: 1}) == nil {
		t.Error("it was taken")
	}
	s := n.supervise(parcel.Control)
	n.await("a report that shows the courier as much", func() bool { r, _ := s.current(); return r.Fleet == "fleet" && r.Moves == 2 })
	check(t, n.deliver(parcel.Delivery{Fleet: "fleet", Moves: 3}))
}

func TestWitnessesMustBeInMemory(t *testing.T) {
	// This folder is on every Linux machine, and is never a tmpfs.
	s := &Supervisor{Role: parcel.Host, Witnesses: "/proc"}
	if err := s.Run(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "outlast a reboot") {
		t.Error(err)
	}
}

func TestAGatewayLingersOnlyWhileItHasAClient(t *testing.T) {
	const listening, established, closed = "0A", "01", "06"
	for _, socket := range []struct {
		port    int
		state   string
		lingers bool
	}{{3306, established, true}, {3307, established, true}, {3308, established, false}, {3306, listening, false}, {3306, closed, false}} {
		dir := t.TempDir()
		table := fmt.Appendf(nil, "heading\n0: 0100007F:%04X 0100007F:9C40 %s 00000000:00000000 00:00000000 00000000 999 0 1 1\n", socket.port, socket.state)
		check(t, parcel.Files{"net/tcp": table}.Write(dir))
		proc, err := procfs.NewFS(dir)
		check(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: 100 * time.Millisecond, false: time.Minute}[socket.lingers])
		check(t, Linger(ctx, proc, 0, 3306, 3307))
		if (ctx.Err() != nil) != socket.lingers {
			t.Errorf("with %+v, it did the opposite", socket)
		}
		cancel()
	}
}
