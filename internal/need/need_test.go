package need

import (
	"errors"
	"testing"
)

// outcome records how Require ended a test.
type outcome struct {
	testing.TB
	end string
}

func (o *outcome) Skip(...any)           { o.end = "skipped" }
func (o *outcome) Skipf(string, ...any)  { o.end = "skipped" }
func (o *outcome) Fatal(...any)          { o.end = "failed" }
func (o *outcome) Fatalf(string, ...any) { o.end = "failed" }

func TestAListedKindNeverSkips(t *testing.T) {
	absent := errors.New("no server")
	for _, c := range []struct {
		chosen  string
		missing error
		want    string
	}{
		{"", nil, "ran"},
		{"", absent, "skipped"},
		{"none", nil, "skipped"},
		{"mysql,lab", nil, "skipped"},
		{"mysql", absent, "skipped"},
		{"lab,postgres", nil, "ran"},
		{"postgres", absent, "failed"},
		{"postgresql", nil, "failed"},
	} {
		t.Setenv(variable, c.chosen)
		got := outcome{TB: t, end: "ran"}
		if Postgres.Require(&got, c.missing); got.end != c.want {
			t.Errorf("with %q and the error %v, the test %s, want %s", c.chosen, c.missing, got.end, c.want)
		}
	}
}
