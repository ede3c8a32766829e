package console_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

func TestOnlyAnOperatorReadsDeclaredValues(t *testing.T) {
	f := newFleet(t, 1)
	declared := &api.Declaration{Revision: 1, Settings: []string{"archive_command=push --key=s3cret"}, Access: []string{"host all all all ldap ldapbindpasswd=s3cret"}}
	f.world.Do(f.operator, func() {
		global, others := f.clients(f.operator, "apply")
		spec := &api.Spec{Shard: "s0001", Group: "main", Revision: 2, Cohort: f.records["s0001"].GetCohort(), Declaration: declared, Trial: declared, FirstVerifier: "s3cret"}
		f.check(store.NewAdmin(f.operator, f.config.Fleet, global, others).PutSpecs([]*api.Spec{spec}))
	})
	f.world.Run(time.Second)
	// The operator asks last, to show that hiding the values did not change the agent's own.
	for _, role := range []transport.Role{transport.RoleViewer, transport.RoleOperator} {
		answer := new(api.ShardReport)
		_, err := f.call(role, "a-agent1", &api.ShardRequest{Name: "s0001"}, answer)
		f.check(err)
		text := answer.String()
		if !strings.Contains(text, "archive_command=") || strings.Contains(text, "s3cret") != (role == transport.RoleOperator) {
			t.Errorf("a %s is told %s", role, answer.GetInspection().GetSpec())
		}
	}
}
