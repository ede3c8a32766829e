package sessionstate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestValuesDoNotPassForCalls(t *testing.T) {
	var c calls
	c.take([]byte(`select one(), "two" /* ! */ (), t.three from t`))
	for n := range 100_000 {
		c.take(fmt.Appendf(nil, "insert into payments values ('a%x-b%[1]d', %[1]d.%[1]d)", n))
	}
	for name, want := range map[string]bool{"one": true, "two": true, "three": true, "seed": false} {
		if slices.Contains(strings.Fields(c.list()), name) != want {
			t.Errorf("%q gave %v", name, !want)
		}
	}
}
