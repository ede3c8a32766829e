package script

import "testing"

func TestOnlyAConcurrentIndexStatementWaitsWithNoLimit(t *testing.T) {
	for sql, want := range map[string]bool{
		"-- a note\nCREATE UNIQUE INDEX\tCONCURRENTLY i on t (a)": true, "drop index /**/ concurrently i": true,
		"reindex (concurrently) table t": true, "reindex table concurrently t": true,
		"create index concurrently_made on t (a)": false, "reindex table t": false, "vacuum full t -- concurrently": false,
		"alter table t detach partition p concurrently": false,
	} {
		if concurrently.MatchString(sql) != want {
			t.Errorf("for %q, want %v", sql, want)
		}
	}
}
