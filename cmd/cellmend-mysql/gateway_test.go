package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
)

func TestAGatewayRefusesABoundOnSilenceThatALiveFollowerCanMiss(t *testing.T) {
	for bound, refused := range map[string]bool{"2s": true, "2999ms": true, "3s": false, "1m": false, "61s": true} {
		cmd := gatewayCommand()
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		// A bound that is accepted leads on to the missing file.
		cmd.SetArgs([]string{"--config", filepath.Join(t.TempDir(), "missing.yaml"), "--max-silence", bound, "s0001/follower=127.0.0.1:0"})
		want := map[bool]string{true: "--max-silence must be from", false: "missing.yaml"}[refused]
		if err := cmd.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %s it said %v, want %q", bound, err, want)
		}
	}
}
