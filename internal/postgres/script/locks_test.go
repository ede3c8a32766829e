package script

import "testing"

func TestOnlyAConcurrentStatementWaitsWithNoLimit(t *testing.T) {
	for sql, want := range map[string]bool{
		"-- a note\nCREATE UNIQUE INDEX\tCONCURRENTLY i on t (a)": true, "drop index /**/ concurrently i": true,
		"reindex (concurrently) table t": true, "reindex table concurrently t": true,
		"create index concurrently_made on t (a)": false, "reindex table t": false, "vacuum full t -- concurrently": false,
		"alter table t detach partition p concurrently": true, "alter table t detach partition p": false,
	} {
		if concurrently.MatchString(sql) != want {
			t.Errorf("for %q, want %v", sql, want)
		}
	}
}

func TestOnlyMaintenanceIsHarmlessTwice(t *testing.T) {
	for sql, want := range map[string]bool{
		"-- a note\nVACUUM FULL t": true, "/** a/b * c **/ /**/ analyze": true, "reindex table t": true,
		"reindex table concurrently t": false, "/* a */ call pay() /* b */ analyze": false, "/* a /* b */ analyze */ call pay()": false,
	} {
		if (&Script{SQL: sql}).harmlessTwice() != want {
			t.Errorf("for %q, want %v", sql, want)
		}
	}
}
