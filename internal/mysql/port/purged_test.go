package port

import "testing"

func TestOnlyQuestionsForThePurgedGTIDsAreChanged(t *testing.T) {
	const shown = "select 'gtid_purged' as Variable_name, 'G' as Value"
	for query, want := range map[string]string{
		"SELECT @@GLOBAL.GTID_PURGED;":                                "SELECT ('G') as `@@GLOBAL.GTID_PURGED`;",
		"select @@gtid_purged p, concat(1, @@gtid_purged, 2)":         "select ('G') p, concat(1, ('G'), 2)",
		"select '@@gtid_purged', @@gtid_purged -- @@gtid_purged":      "select '@@gtid_purged', ('G') as `@@gtid_purged` -- @@gtid_purged",
		"show global variables like 'gtid_purged'":                    shown,
		`SHOW VARIABLES WHERE Variable_name = "GTID_PURGED"`:          shown,
		"set @@global.gtid_purged = ''":                               "",
		"select gtid_purged, `@@gtid_purged`, @@gtid_purged_x from t": "",
	} {
		if got := withPurged(query, func() string { return "G" }); got != want {
			t.Errorf("%s became %q, want %q", query, got, want)
		}
	}
}
