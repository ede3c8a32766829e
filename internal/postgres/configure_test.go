package postgres

import "testing"

func TestRepairAlsoPutsRightAFaultThatNoProbeHadSeen(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	for range 3 { // a probe may come between the second fault and the repair
		b.misconfigure("source", "none")
		eventually(t, "the fault shows", func() bool { return b.state().Settings.GetSource() == "" })
		b.inside("select pg_wal_replay_pause()")
		b.follow(a)
		if paused := b.inside("select pg_is_wal_replay_paused()"); paused != "f" {
			t.Fatalf("paused: %q", paused)
		}
	}
}
