package daemon

import (
	"os"
	"runtime"
	"time"

	"cellmend/internal/cpu"
)

// StolenEnv is the variable by which a lab names the file that says for how long it has stopped a host's machine, in a hypervisor's stead.
const StolenEnv = "CELLMEND_LAB_STOLEN"

// WriteStolen replaces the total in that file.
func WriteStolen(path string, total time.Duration) error {
	if err := os.WriteFile(path+".new", []byte(total.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadStolen returns the total in that file.
func ReadStolen(path string) time.Duration {
	text, _ := os.ReadFile(path) // with no file, nothing has been taken
	total, _ := time.ParseDuration(string(text))
	return total
}

// withLabsTheft counts the time that a lab has taken as stolen. The kernel has counted it as idle.
func withLabsTheft(totals cpu.Totals) cpu.Totals {
	if path := os.Getenv(StolenEnv); path != "" {
		taken := ReadStolen(path) * time.Duration(runtime.NumCPU())
		totals.Idle, totals.Stolen = totals.Idle-taken, totals.Stolen+taken
	}
	return totals
}
