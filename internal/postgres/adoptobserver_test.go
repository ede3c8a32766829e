package postgres

import (
	"errors"
	"strings"
	"testing"
)

func TestAnObserverAdoptsNothing(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	first, second := primary.adoption(t.TempDir()), standby.adoption(t.TempDir())
	first.CannotFound = errors.New("it is an observer")
	second.CannotFound = first.CannotFound
	if said := refusal(t, first); !strings.Contains(said, "BLOCKS: it is an observer") {
		t.Errorf("of the primary it said %q", said)
	}
	if said := refusal(t, second); !strings.Contains(said, "BLOCKS: it is an observer") {
		t.Errorf("of the standby it said %q", said)
	}
}
