package plan_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/clientcert/certtest"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

func TestClientCertificatesWaitForTheEndOfAnUpgrade(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shards.yaml")
	must(0, os.WriteFile(path, fmt.Appendf(nil, `groups: [{name: x, shards: 1, engine: postgres, postgres: {access: ["hostssl all all all cert"], `+
		`client-certificates: {authority: %q}}}]`, certtest.File(t, "CERTIFICATE", certtest.Root("clients").Raw)), 0o600))
	for level, refused := range map[uint32]bool{4: true, version.Level: false} {
		f := newFleet(t)
		f.startHosts(level)
		f.operate(time.Hour, func(p *sched.Process, admin *store.Admin) {
			net := f.net.Dial(p, transport.Peer{Name: "operator", Role: transport.RoleOperator})
			_, err := plan.Carry(p, net, admin, f.cfg, must(plan.Load(path, f.cfg)), plan.Options{Notary: operatorsNotary})
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "does not know the key client-certificates") {
				t.Errorf("beside hosts of level %d, it gave %v", level, err)
			}
		})
	}
}
