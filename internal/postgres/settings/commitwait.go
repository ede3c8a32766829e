package settings

import (
	"fmt"
	"strings"
)

// CommitWaitSetting says where a client's commit waits for its write quorum.
//
// The value "guard" takes the server's sync and its WAL sender off each commit, and frees a transaction's locks before the wait.
// It is not the default, since a commit then shows inside the server before it has a quorum, and pg_current_wal_lsn may be
// behind a commit that has been acknowledged. Turn it on where nothing relies on either (journal/commit-at-the-gate.md).
const CommitWaitSetting = "cellmend.commit_wait"

const waitInServer, waitInGuard = "server", "guard"

// commitWait returns that setting's value among settings that are each name=value. The last one counts.
func commitWait(settings []string) string {
	wait := waitInServer
	for _, setting := range settings {
		if name, value, _ := strings.Cut(setting, "="); strings.EqualFold(name, CommitWaitSetting) {
			wait = strings.ToLower(value)
		}
	}
	return wait
}

// GatesCommits reports whether an operator's settings have commits wait in the guard.
func GatesCommits(settings []string) bool { return commitWait(settings) == waitInGuard }

// CheckCommitWait refuses any other value than the two, and a misspelt name. The server takes any text for a setting that it does not know.
func CheckCommitWait(settings []string) error {
	for _, setting := range settings {
		if name, _, _ := strings.Cut(strings.ToLower(setting), "="); strings.HasPrefix(name, "cellmend.commit") && name != CommitWaitSetting {
			return fmt.Errorf("%s is not known: the setting for commits is %s", name, CommitWaitSetting)
		}
	}
	if wait := commitWait(settings); wait != waitInServer && wait != waitInGuard {
		return fmt.Errorf("%s must be %s or %s, not %q", CommitWaitSetting, waitInServer, waitInGuard, wait)
	}
	return nil
}
