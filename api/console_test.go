package api_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"cellmend/api"
)

func TestJSONSurvivesTextInAnotherEncoding(t *testing.T) {
	const latin1 = "caf\xe9"
	for _, m := range []proto.Message{
		&api.Overview{Holds: []*api.Hold{{Reason: latin1}}},
		&api.Notice{Repair: &api.Repair{By: latin1}},
		&api.Status{Alerts: []string{"sound", latin1}},
		&api.Digest{StoreMembers: map[string]bool{latin1: true}},
	} {
		before := proto.Clone(m)
		if encoded, err := api.JSON(m); err != nil || !strings.Contains(string(encoded), "caf\ufffd") || !proto.Equal(m, before) {
			t.Errorf("%T: got %s, %v", m, encoded, err)
		}
	}
}
