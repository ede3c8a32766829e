package fault

import (
	"cmp"
	"strings"

	"cellmend/api"
)

// Outage says why a primary takes no writes, on its own word, or returns "".
func Outage(primary *api.Status) string {
	settings := primary.GetSettings()
	return cmp.Or(
		when(primary == nil, "it does not answer"),
		when(!primary.GetLeading(), "it does not lead"),
		databaseDown(primary),
		when(primary.GetUnusable() != "", "its database can't serve a client: "+primary.GetUnusable()),
		when(primary.GetDisk() != api.Disk_DISK_OK, "its disk is "+strings.ToLower(strings.TrimPrefix(primary.GetDisk().String(), "DISK_"))),
		when(settings.GetReadOnly(), "it is read-only"),
		when(!settings.GetApply(), "it does not apply its log"),
		when(!primary.GetServing(), "its term's first entry has no write quorum yet"),
		when(primary.GetCutOff(), "too few followers reach it to form a write quorum"),
		when(primary.GetFlow() == api.Flow_FLOW_STALLED, "a write is waiting, and nothing moves toward its commit"),
	)
}

// databaseDown is the evidence that a guard answers, and its database has stopped or hangs.
func databaseDown(status *api.Status) string {
	return when(len(status.GetSettings().GetDrifted()) > 0 && status.GetAppliedIndex() == 0, "its database does not run: "+drift(status))
}

// drift names the engine's own settings that are wrong, with the database's error if it has one.
func drift(status *api.Status) string {
	return withCause(strings.Join(status.GetSettings().GetDrifted(), ", "), status.GetDatabaseError())
}

// withCause adds a host's or a database's own words to evidence that is present.
func withCause(evidence, cause string) string {
	return evidence + when(evidence != "" && cause != "", ": "+cause)
}
