// Package released_test checks that this build opens, whole, what earlier releases stored.
//
// Each directory of testdata was written by that release, and must never be
// changed or written again. That of 0.1 comes from a lab with one shard of three
// replicas, after some writes, a switchover to s0001-c1, a restart of s0001-b1, a
// hold and a drain. PostgreSQL's samples are in internal/postgres/testdata.
package released_test

import (
	"fmt"
	"os"
	"testing"

	"cellmend/internal/sched"
)

// sample returns a copy of what 0.1 stored, since opening it may change it.
func sample(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/0.1")))
	return dir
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
