package drill

import (
	"fmt"
	"testing"
	"time"
)

func TestAnOrdersClockStopsOnlyForTheGlobalStore(t *testing.T) {
	refused := fmt.Errorf("%w: the global store is down", errHindered)
	clock := attemptClock{last: time.Unix(0, 0)}
	clock.note(time.Unix(1, 0), errHindered, true)
	clock.note(time.Unix(11, 0), refused, true)
	if spent := clock.note(time.Unix(13, 0), refused, false); spent != 3*time.Second {
		t.Fatalf("it has run for %v", spent)
	}
}
