package postgres

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/server"
)

// PatroniKeyLeft says how much longer the leader key may last that Patroni held before a replica's cluster was adopted. Until then a Patroni that
// is started again obeys it, and would demote the released primary. A paused one leaves its key behind, and saves the key's lifetime in the data.
func PatroniKeyLeft(replicaDir string) time.Duration {
	data := filepath.Join(replicaDir, homeDir, currentData)
	saved, err := os.ReadFile(filepath.Join(data, "patroni.dynamic.json"))
	adoption, never := os.Stat(filepath.Join(data, server.CarriedFile))
	if err != nil || never != nil {
		return 0
	}
	settings := struct {
		TTL json.Number `json:"ttl"`
	}{"30"}
	_ = json.Unmarshal(saved, &settings) // what it can't read, Patroni gives that default too
	seconds, _ := settings.TTL.Float64()
	life := time.Duration(seconds * float64(time.Second))
	return max(life-max(time.Since(adoption.ModTime()), 0), 0)
}
