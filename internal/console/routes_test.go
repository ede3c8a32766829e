package console

import (
	"slices"
	"testing"

	"cellmend/api"
)

func TestACursorThatCannotBeFollowedGetsTheWholeList(t *testing.T) {
	changes := shardChanges{bootID: 7}
	for range keptChanges {
		changes.note("s0001")
	}
	changes.note("")
	changes.note("s0002")
	if names, ok := changes.since(&api.Cursor{BootId: 7, Seq: keptChanges}); !ok || !slices.Equal(names, []string{"s0002"}) {
		t.Errorf("got %v, %v", names, ok)
	}
	for _, cursor := range []*api.Cursor{nil, {BootId: 7}, {BootId: 8, Seq: keptChanges}, {BootId: 7, Seq: keptChanges + 2}} {
		if _, ok := changes.since(cursor); ok {
			t.Errorf("%v was followed", cursor)
		}
	}
}
