package plan_test

import (
	"strings"
	"testing"
	"time"
)

func TestASectionsDurationsAndSwitchesAreReadAsTyped(t *testing.T) {
	section := func(every, reseed string) string {
		return "groups: [{name: x, shards: 1, engine: postgres, postgres: {backup: {repository: {path: /b}, reseed: " + reseed + ",\n every: " + every + "}}}]"
	}
	if got := must(parse(withPostgres(), section("4 H", "Yes"))).Groups[0].Postgres.Backup; got.Every != 4*time.Hour || !got.Reseed {
		t.Errorf("got %v", got)
	}
	for text, want := range map[string]string{
		section("3600", "no"):  `:2: "3600" is not a duration`,
		section("1d", "no"):    `:2: "1d" is not a duration`,
		section("1h", "maybe"): ":1: expected true or false",
	} {
		if _, err := parse(withPostgres(), text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
