package upgrade

import (
	"fmt"
	"strings"
	"testing"
)

func TestACensusNamesOnlyWhatTheNewClusterLacks(t *testing.T) {
	had := census{"the table a": true, "the table b": true}
	if err := had.missingFrom(census{"the table a": true, "the table b": true, "the constraint c": true}); err != nil {
		t.Errorf("with more than before: %v", err)
	}
	if said := fmt.Sprint(had.missingFrom(census{"the table a": true})); !strings.HasSuffix(said, ": the table b") {
		t.Errorf("with less than before: %s", said)
	}
}
