package postgres

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

func TestPatronisLeaderKeyIsReckonedFromTheAdoption(t *testing.T) {
	for _, test := range []struct {
		saved     string
		ago, left time.Duration
	}{
		{"", 0, 0},
		{`{"loop_wait": 2}`, -time.Hour, 30 * time.Second},
		{`{"loop_wait": 2}`, time.Minute, 0},
		{`{"ttl": 7200}`, time.Hour, time.Hour},
		{`{"ttl": "7200"}`, time.Hour, time.Hour},
	} {
		dir := t.TempDir()
		data := filepath.Join(dir, homeDir, currentData)
		must(t, os.MkdirAll(data, 0o700))
		must(t, os.WriteFile(filepath.Join(data, server.CarriedFile), nil, 0o600))
		must(t, os.Chtimes(filepath.Join(data, server.CarriedFile), time.Time{}, time.Now().Add(-test.ago)))
		if test.saved != "" {
			must(t, os.WriteFile(filepath.Join(data, "patroni.dynamic.json"), []byte(test.saved), 0o600))
		}
		if left := PatroniKeyLeft(dir); left > test.left || left < test.left*9/10 {
			t.Errorf("%v after an adoption with %q, %v is left, not %v", test.ago, test.saved, left, test.left)
		}
	}
}
