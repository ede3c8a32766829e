package server

import "fmt"

// These are the major versions of PostgreSQL whose WAL, files and log this build knows.
const oldestVersion, newestVersion = 15, 18

// CheckVersion refuses a major version that this build does not know.
func CheckVersion(version int) error {
	if version < oldestVersion || version > newestVersion {
		return fmt.Errorf("it is PostgreSQL %d, and this build of cellmend runs only %d to %d", version, oldestVersion, newestVersion)
	}
	return nil
}
