package settings

import (
	"strings"
	"testing"

	"cellmend/api"
)

func TestDriftNamesTheSettingAndNotItsValue(t *testing.T) {
	var k Keeper
	k.run.report = new(api.Declared)
	k.NoteDrift([]string{"some_key=s3cret"})
	if said := k.run.report.String(); !strings.Contains(said, "some_key") || strings.Contains(said, "s3cret") {
		t.Error(said)
	}
}
