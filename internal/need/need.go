// Package need lets a test say that it needs a database server or a lab, so that a command can choose tests by their kind.
//
// The variable CELLMEND_TESTS lists the kinds to run, with commas between them. A test of another kind is skipped, and a test of
// a listed kind fails if the machine lacks what it needs. The word "none" lists no kind. Without the variable, every test runs
// that the machine allows. CONTRIBUTING.md has the commands that set it.
package need

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// Kind is something that only some tests need.
type Kind string

// A test of a whole PostgreSQL fleet needs both Postgres and Lab.
const (
	Postgres Kind = "postgres"
	MySQL    Kind = "mysql"
	Lab      Kind = "lab"
)

const variable = "CELLMEND_TESTS"

// Require skips the test unless tests of this kind are to run.
// The error is from the caller's search for the programs of this kind, and is nil if it found them.
func (k Kind) Require(t testing.TB, missing error) {
	t.Helper()
	chosen := os.Getenv(variable)
	listed, err := parse(chosen)
	switch {
	case err != nil:
		t.Fatal(err)
	case chosen != "" && !slices.Contains(listed, k):
		t.Skipf("%s does not list %s", variable, k)
	case missing != nil && chosen == "":
		t.Skip(missing)
	case missing != nil:
		t.Fatalf("%s lists %s, but: %v", variable, k, missing)
	}
}

func parse(chosen string) ([]Kind, error) {
	if chosen == "" || chosen == "none" {
		return nil, nil
	}
	var kinds []Kind
	for word := range strings.SplitSeq(chosen, ",") {
		if !slices.Contains([]Kind{Postgres, MySQL, Lab}, Kind(word)) {
			return nil, fmt.Errorf("%s has %q: give none, or some of postgres, mysql and lab", variable, word)
		}
		kinds = append(kinds, Kind(word))
	}
	return kinds, nil
}
