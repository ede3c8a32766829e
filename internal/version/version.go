// Package version names this build, for people and for peers.
package version

// Release is the version in CHANGELOG.md. Peers report it to each other, and one that reports none runs 0.1.
const Release = "0.2"
