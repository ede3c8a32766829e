package version

import (
	"runtime/debug"
	"testing"
)

func TestVersionNamesTheCommitIfTheBuildKnowsIt(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef"}
	for want, settings := range map[string][]debug.BuildSetting{
		Release:                                 nil,
		Release + " (commit 0123456)":           {commit, {Key: "vcs.modified", Value: "false"}},
		Release + " (commit 0123456, modified)": {commit, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := describe(settings); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
