package member_test

import (
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestAMemberJoinsThoughAnEarlierTryElsewhereNeverRan(t *testing.T) {
	r := newRig(t, 3)
	server, _ := r.exposeThird()
	before := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids[""] == 0 })
	must(t, r.Stop("global-2"))
	must(t, r.Wipe("global-2"))
	change := func(do func() ([]*membership.Member, error)) {
		r.eventually(func() (err error) {
			r.turns.Outside(func() { _, err = do() })
			return err
		})
	}
	// The store of cell b does not run, so nothing listens at its address.
	tried := membership.NewMember("", types.MustNewURLs([]string{"https://" + r.Config.Cells[1].Store.Members[0].Peer}), "", nil)
	change(func() ([]*membership.Member, error) { return server.RemoveMember(t.Context(), before["global-2"]) })
	change(func() ([]*membership.Member, error) { return server.AddMember(t.Context(), *tried) })

	r.Start("global-2")
	r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids["global-2"] != 0 })
}
