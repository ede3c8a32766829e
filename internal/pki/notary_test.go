package pki_test

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

func TestOnlyWhatTheRightRoleOfThisFleetSignedIsOpened(t *testing.T) {
	fleet := pkitest.New(t, "shop")
	agent, host := fleet.Issue("a-agent1", transport.RoleAgent, "a"), fleet.Issue("a-host1", transport.RoleHost, "a")
	hold, opened := &api.Hold{Scope: "fleet"}, new(api.Hold)
	signed := must(agent.Sign(hold))
	fleet.Issue("a-agent1", transport.RoleAgent, "a")
	if err := host.Open(signed, opened, transport.RoleAgent); err != nil || !opened.EqualVT(hold) {
		t.Fatalf("after its signer's certificate was renewed, it opened as %v: %v", opened, err)
	}

	altered, borrowed := signed.CloneVT(), must(host.Sign(hold))
	altered.Body, borrowed.Chain = must((&api.Hold{Scope: "s0001"}).MarshalVT()), signed.GetChain()
	for name, signed := range map[string]*api.Signed{
		"nothing":                         nil,
		"another body":                    altered,
		"a host's":                        must(host.Sign(hold)),
		"a host's, in an agent's name":    borrowed,
		"another type of message":         must(agent.Sign(&api.Spec{Shard: "fleet"})),
		"another fleet's":                 must(fleet.Named("other").Issue("b-agent1", transport.RoleAgent, "b").Sign(hold)),
		"an agent's of another authority": must(pkitest.New(t, "shop").Issue("a-agent1", transport.RoleAgent, "a").Sign(hold)),
	} {
		if host.Open(signed, new(api.Hold), transport.RoleAgent) == nil {
			t.Errorf("%s was opened", name)
		}
	}
}
