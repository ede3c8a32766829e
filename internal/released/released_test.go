// Package released_test checks that this build opens, whole, what earlier releases stored.
//
// Each directory of testdata was written by that release, and must never be
// changed or written again. Each comes from a lab with one shard of three
// replicas, after some writes, a switchover to s0001-c1, a restart of s0001-b1, a
// hold and a drain. PostgreSQL's samples are in internal/postgres/testdata.
package released_test

import (
	"fmt"
	"os"
	"testing"

	"cellmend/internal/sched"
)

// release is what differs between the releases' samples.
type release struct {
	name string
	// apiAddr and dbAddr are those of s0001-b1, and seq is that of its token.
	apiAddr, dbAddr           string
	seq, hostSeq              uint64
	trailLines                int
	end, history              string
	drillVerdict, drillEvents string
}

// eachRelease runs a test on a copy of what each release stored, since opening it may change it.
func eachRelease(t *testing.T, test func(t *testing.T, r release, dir string)) {
	for _, r := range []release{
		{
			name: "0.1", apiAddr: "127.156.9.1:7001", dbAddr: "127.156.9.1:7002", seq: 25, hostSeq: 24, trailLines: 11, end: "2/7",
			history: "[never-started no-primary exited no-source hold]", drillVerdict: "passed 2 1 100", drillEvents: "2 30 5 17 104",
		},
		{
			name: "0.2", apiAddr: "127.176.9.1:7002", dbAddr: "127.176.9.1:7001", seq: 27, hostSeq: 26, trailLines: 11, end: "2/8",
			history: "[never-started exited no-source]", drillVerdict: "passed 2 1 99", drillEvents: "2 30 5 17 103",
		},
		{
			name: "0.3", apiAddr: "127.209.9.1:7002", dbAddr: "127.209.9.1:7001", seq: 2000001, hostSeq: 2000001, trailLines: 10, end: "2/7",
			history: "[never-started exited drain]", drillVerdict: "passed 2 1 99", drillEvents: "3 32 6 17 104",
		},
	} {
		t.Run(r.name, func(t *testing.T) {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS("testdata/"+r.name)))
			test(t, r, dir)
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

// expect compares the values, as they print, with the text.
func expect(t *testing.T, what, want string, values ...any) {
	t.Helper()
	if got := fmt.Sprintln(values...); got != want+"\n" {
		t.Errorf("%s:\n got %swant %s", what, got, want)
	}
}

// withTurn runs f under a scheduler that ends with the test.
func withTurn(t *testing.T, f func(s *sched.Real)) {
	t.Helper()
	turns := sched.NewReal()
	defer turns.Stop()
	must(t, turns.Enter(func() { f(turns) }))
}
