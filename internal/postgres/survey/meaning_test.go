package survey

import (
	"slices"
	"strings"
	"testing"
)

func TestSettingsAreFoundInEveryFormOfACommandLine(t *testing.T) {
	got := commandSettings(strings.Fields("postgres -D -e -ic A.b=1=2 -cc=-d --search-path=a-b -p5432 -Fe -c f="))
	if want := []string{"a.b=1=2", "c=-d", "search_path=a-b", "datestyle=euro", "f="}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAStandbyTakesNoSettingThatItsReleaseLacks(t *testing.T) {
	standby := Meaning{"timezone": "UTC", "datestyle": "ISO", "app.own": "1", "newer": "on"}
	got := standby.Lacks(Meaning{"timezone": "Asia/Tokyo", "datestyle": "ISO", "app.tenant": "eu", "unknown": "on"}).List()
	if want := []string{"app.own=", "app.tenant=eu", "timezone=Asia/Tokyo"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if got := standby.Lacks(nil); len(got) > 0 {
		t.Errorf("from a primary that says nothing, it takes %v", got)
	}
}
