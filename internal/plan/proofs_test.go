package plan_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

func TestNoHostTakesBackTheWordThatReplicasTakeProofs(t *testing.T) {
	const old = version.PasswordProofs - 1
	path := filepath.Join(t.TempDir(), "shards.yaml")
	for _, first := range []uint32{old, version.Level} {
		f := newFleet(t)
		// Each apply adds a shard.
		for i, level := range []uint32{first, old} {
			f.startHosts(level)
			must(0, os.WriteFile(path, fmt.Appendf(nil, "groups: [{name: x, shards: %d}]", i+1), 0o600))
			f.operate(time.Hour, func(p *sched.Process, admin *store.Admin) {
				net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
				for _, s := range must(plan.Carry(p, net, admin, f.cfg, must(plan.Load(path, f.cfg)), plan.Options{Notary: operatorsNotary})).Shards {
					if s.Spec.GetProofOnly() != (first != old) {
						t.Errorf("in a fleet that began at level %d, apply %d gives %v", first, i+1, s.Spec)
					}
				}
			})
		}
	}
}
