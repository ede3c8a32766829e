package handover

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"cellmend/internal/mysql/binlog"
)

func TestABackupCountsEveryGTIDBeforeItsInstant(t *testing.T) {
	named := strings.NewReplacer("A", binlog.UUID{1}.String(), "B", binlog.UUID{2}.String()).Replace
	set := func(text string) binlog.Set {
		set, err := binlog.ParseSet(named(text))
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	for _, c := range []struct {
		before, recorded, after, holes string
		err                            error
	}{
		{"A:1-2", "A:1-5", "A:1-9", "[]", nil},
		{"A:1-2", "A:1-3:5:8", "A:1-9", "[A:4 A:6 A:7]", nil},
		{"A:1-4", "A:1-3,B:1", "A:1-4,B:1-5", "[A:4]", nil},
		{"A:1", "A:1-4,B:2", "A:1-4,B:1-5", "", errNewPrimary},
		{"A:1", "A:1-3,B:1", "A:1-4,B:1", "", errNewPrimary},
		{"A:1-2", "", "A:1-3", "[A:1 A:2]", nil},
	} {
		holes, err := span{set(c.before), set(c.after)}.holes(set(c.recorded))
		if !errors.Is(err, c.err) || err == nil && fmt.Sprint(holes) != named(c.holes) {
			t.Errorf("%+v gave %v and %v", c, holes, err)
		}
	}
}
