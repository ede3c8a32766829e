// Package version names this build, for people and for peers.
package version

import (
	"fmt"
	"runtime/debug"
)

// Release is the version in CHANGELOG.md. Peers report it to each other.
const Release = "0.5"

// String is Release, with the commit if the build recorded one.
func String() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return Release
	}
	return describe(info.Settings)
}

func describe(settings []debug.BuildSetting) string {
	var commit, modified string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			commit = s.Value
		case s.Key == "vcs.modified" && s.Value == "true":
			modified = ", modified"
		}
	}
	if commit == "" {
		return Release
	}
	return fmt.Sprintf("%s (commit %.7s%s)", Release, commit, modified)
}
