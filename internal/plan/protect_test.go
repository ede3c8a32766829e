package plan_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/plan"
)

func TestEachKindOfUnitReadsOnlyItsOwnSecrets(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	dir := t.TempDir()
	path, bundle := filepath.Join(dir, "cellmend.yaml"), dir+"/out/10.0.1.1/"
	must(0, plan.Init(arrange(1, 1, 1), path))
	_, _, err := plan.WriteBundles(must(config.Load(path)), path, dir+"/out")
	must(0, errors.Join(err, os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.Chmod(dir+"/out", 0o755)))
	const hostID = 61000
	// The first is a key that no unit may have, and the second is the operator's own.
	must(0, errors.Join(os.WriteFile(bundle+"certs/operator.key", nil, 0o644), os.WriteFile(bundle+"certs/web.key", nil, 0o600)))
	must(0, os.Chown(bundle+"certs/web.key", hostID, hostID))
	installed := must(config.Load(bundle + "cellmend.yaml"))
	if plan.Protect(installed, bundle+"cellmend.yaml", func(string) (plan.Account, error) { return plan.Account{}, os.ErrNotExist }) == nil {
		t.Error("it went on with no users")
	}

	ids := map[string]int{"cellmend": hostID, "cellmend-agent": hostID + 1, "cellmend-store": hostID + 2}
	must(0, plan.Protect(installed, bundle+"cellmend.yaml", func(user string) (plan.Account, error) { return plan.Account{UID: ids[user], GID: ids[user]}, nil }))
	secrets := map[string][]string{
		"cellmend":       {"certs/b-host1.key", "certs/web.key", "password.verifier"},
		"cellmend-agent": {"certs/b-agent1.key", "viewer-token"},
		"cellmend-store": {"certs/b-store1.key", "certs/global-2.key"},
	}
	for user, id := range ids {
		list := exec.CommandContext(t.Context(), "find", ".", "-type", "f", "-readable", "-printf", "%P\n")
		list.Dir, list.SysProcAttr = bundle, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(id), Gid: uint32(id), Groups: []uint32{hostID}}}
		readable := strings.Fields(string(must(list.Output())))
		if !slices.Contains(readable, "cellmend.yaml") || !slices.Contains(readable, "certs/ca.crt") {
			t.Errorf("%s reads only %q", user, readable)
		}
		readable = slices.DeleteFunc(readable, func(name string) bool {
			return strings.HasSuffix(name, ".crt") || slices.Contains([]string{"cellmend.yaml", "units", "certs/issued.pem"}, name)
		})
		if slices.Sort(readable); !slices.Equal(readable, secrets[user]) {
			t.Errorf("%s reads the secrets %q", user, readable)
		}
	}
}

func TestAnOlderBundlesPasswordIsDeletedOnceNothingNeedsIt(t *testing.T) {
	for _, c := range []struct {
		added, removed string
		kept           bool
	}{{}, {removed: "password.verifier", kept: true}, {removed: "units", kept: true}, {added: "certs/operator.key", kept: true}, {added: "certs/client.key", kept: true}} {
		dir := t.TempDir()
		path, bundle := filepath.Join(dir, "cellmend.yaml"), dir+"/out/10.0.1.1/"
		must(0, plan.Init(arrange(1, 1, 1), path))
		_, _, err := plan.WriteBundles(must(config.Load(path)), path, dir+"/out")
		must(0, errors.Join(err, os.Link(dir+"/password", bundle+"password")))
		if c.added != "" {
			must(0, os.Link(dir+"/"+c.added, bundle+c.added))
		} else if c.removed != "" {
			must(0, os.Remove(bundle+c.removed))
		}
		err = plan.Protect(must(config.Load(bundle+"cellmend.yaml")), bundle+"cellmend.yaml", func(string) (plan.Account, error) { return plan.Account{}, nil })
		if os.Geteuid() == 0 { // nobody else can give the other files away
			must(0, err)
		}
		if _, missing := os.Stat(bundle + "password"); (missing == nil) != c.kept {
			t.Errorf("with %+v, a look for the password gives %v", c, missing)
		}
	}
}
