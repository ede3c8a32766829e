package postgres

import (
	"testing"

	"cellmend/internal/engine"
)

func TestPrimaryReportsALibraryThatKeepsEveryNewClientOut(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	for _, setting := range []string{"session_preload_libraries", "local_preload_libraries"} {
		query(t, conn, "alter role all set "+setting+" = absent")
		eventually(t, "it is reported", func() bool { return a.alerts("no new client gets in") && a.state().Why(engine.ShutOut) != "" })
		if unusable := a.state().Why(engine.Unusable) + b.state().Why(engine.Unusable); unusable != "" {
			t.Errorf("a repair is asked for, which would cure nothing: %s", unusable)
		}
		query(t, conn, "alter role all reset "+setting)
		eventually(t, "the alert ends", func() bool { return !a.alerts("no new client gets in") && a.state().Why(engine.ShutOut) == "" })
	}
}

func TestPrimaryIsNotShutWhileAnotherDatabaseTakesClients(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "create database shop")
	query(t, conn, "alter database postgres set session_preload_libraries = absent")
	eventually(t, "it is reported", func() bool { return a.alerts("no new client gets in") })
	if why := a.state().Why(engine.ShutOut); why != "" {
		t.Errorf("it is shut, though shop takes clients: %s", why)
	}
	query(t, conn, "alter database shop set session_preload_libraries = absent")
	eventually(t, "it is shut", func() bool { return a.state().Why(engine.ShutOut) != "" })
	query(t, conn, "alter role postgres set session_preload_libraries = auto_explain")
	eventually(t, "it is open, since a role is exempt", func() bool { return a.state().Why(engine.ShutOut) == "" })
}
