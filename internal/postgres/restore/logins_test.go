package restore

import (
	"testing"
	"time"
)

func TestTheWaitForRestoredRolesOutlastsTheReplayOfALargeLog(t *testing.T) {
	const walBytes, slowDisk = 16 << 30, 10 << 20 // the second is in bytes a second
	if got := loginsPatience(walBytes); got < walBytes/slowDisk*time.Second {
		t.Errorf("it waits for only %v", got)
	}
}
