package cpu

import "testing"

func TestAWaitBehindAnothersSyncCountsAsBlocked(t *testing.T) {
	for state, want := range map[string]bool{"D": true, "I": true, "S": false, "T": false, "R": false, "": false} {
		if Blocked(state) != want {
			t.Errorf("the state %q is blocked: %t", state, !want)
		}
	}
}
