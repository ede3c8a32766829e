package config_test

import (
	"strings"
	"testing"

	"cellmend/internal/config"
)

func TestAReplicaOfAnyCellHasAName(t *testing.T) {
	seen := map[string]bool{}
	for length := 1; length <= 63; length++ {
		name := config.ReplacementName("s100000", strings.Repeat("c", length), 0xbeef)
		if err := config.CheckName(name); err != nil || seen[name] {
			t.Errorf("a cell of %d characters gave %s: %v", length, name, err)
		}
		seen[name] = true
	}
}
