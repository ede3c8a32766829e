package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/plan"
)

func runInit(dir string, args ...string) (report initReport, err error) {
	var out bytes.Buffer
	root := newRoot(nil)
	root.SetOut(&out)
	root.SetArgs(append([]string{"init", "--json", "--dir", dir}, args...))
	if err := root.Execute(); err != nil {
		return report, err
	}
	return report, json.Unmarshal(out.Bytes(), &report)
}

func TestInitKeepsWhatExistsAndAddsWhatIsMissing(t *testing.T) {
	dir := t.TempDir()
	first, err := runInit(dir)
	if err != nil || !first.Created {
		t.Fatalf("got %+v, %v", first, err)
	}
	cfg, err := config.Load(first.Config)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := plan.Load(filepath.Join(dir, "shards.yaml"), cfg); err != nil {
		t.Error(err)
	}
	password, _ := cfg.Password()
	cfg.Cells[0].Hosts = append(cfg.Cells[0].Hosts, config.Host{Name: "extra", Addr: "127.0.1.9:7400", Ports: config.PortRange{First: 1, Last: 2}})
	if err := cfg.Save(first.Config); err != nil {
		t.Fatal(err)
	}
	second, err := runInit(dir)
	if kept, _ := cfg.Password(); err != nil || second.Created || !slices.Equal(second.Issued, []string{"extra"}) || kept != password {
		t.Errorf("got %+v, %v", second, err)
	}
	if _, err := runInit(dir, "--cell", "z=127.0.9.1"); err == nil || !strings.Contains(err.Error(), "exists already") {
		t.Errorf("a second layout: %v", err)
	}
}

func TestInitRevokesReissuesAndHandsOutTheList(t *testing.T) {
	dir := t.TempDir()
	if _, err := runInit(dir, "--revoke", "a-host1"); err == nil {
		t.Error("revoking made a new fleet")
	}
	if _, err := runInit(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"nobody", "ca", "../certs/a-host1"} {
		if _, err := runInit(dir, "--revoke", name); err == nil {
			t.Errorf("%s was revoked", name)
		}
	}
	report, err := runInit(dir, "--revoke", "A-Host1,viewer", "--bundles", filepath.Join(dir, "machines"))
	lists, _ := filepath.Glob(filepath.Join(dir, "machines/*/certs/ca.crl"))
	if err != nil || !slices.Equal(report.Issued, []string{"viewer", "a-host1"}) || len(lists) != 3 {
		t.Errorf("got %+v, %v, and the lists %q", report, err, lists)
	}
}

func TestAnAgentKnowsFromItsBundleWhenCertificatesThatNobodyUsesEnd(t *testing.T) {
	dir := t.TempDir()
	report, err := runInit(dir, "--bundles", filepath.Join(dir, "machines"))
	must(t, err)
	cfg, err := config.Load(filepath.Join(dir, "machines/127.0.1.1", filepath.Base(report.Config)))
	must(t, err)
	agent, err := pki.Load(cfg.Certs, cfg.Fleet, "a-agent1")
	must(t, err)
	for _, name := range []string{pki.Client, pki.Viewer, pki.Operator} {
		holder, err := pki.Load(filepath.Join(dir, "certs"), cfg.Fleet, name)
		must(t, err)
		if got := pki.NewExpiries(cfg, agent, nil).ByRole()[name]; !got.Equal(holder.Expires()) {
			t.Errorf("the %s's ends at %v, and the agent has %v", name, holder.Expires(), got)
		}
	}
}

func TestInitWritesNothingForWrongFlags(t *testing.T) {
	for _, flag := range []string{"--cell=a", "--cell==127.0.9.1", "--cell=a=127.0.9.1,127.0.9.1", "--cell=a=../up", "--cell=a=127.0.9.1:80", "--fleet=my fleet"} {
		dir := t.TempDir()
		_, err := runInit(dir, flag)
		if files, _ := os.ReadDir(dir); err == nil || len(files) > 0 {
			t.Errorf("%s: %v, and %d files", flag, err, len(files))
		}
	}
}

func TestInitTakesMovedKeysOutOfEarlierBundles(t *testing.T) {
	dir := t.TempDir()
	bundles := filepath.Join(dir, "machines")
	first, err := runInit(dir, "--bundles", bundles)
	if err != nil {
		t.Fatal(err)
	}
	cfg, err := config.Load(first.Config)
	if err != nil {
		t.Fatal(err)
	}
	own := filepath.Join(bundles, "127.0.1.1/certs/db.shop.example.key")
	if err := os.WriteFile(own, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	// Cell a's agents move to a machine of their own, and cell c goes.
	for i := range cfg.Cells[0].Agents {
		agent := &cfg.Cells[0].Agents[i]
		agent.Addr, agent.HTTP = strings.Replace(agent.Addr, ".1.1:", ".1.9:", 1), strings.Replace(agent.HTTP, ".1.1:", ".1.9:", 1)
	}
	cfg.Cells, cfg.Global.Members = cfg.Cells[:2], cfg.Global.Members[:1]
	if err := cfg.Save(first.Config); err != nil {
		t.Fatal(err)
	}
	second, err := runInit(dir, "--bundles", bundles)
	if err != nil || !slices.Contains(second.Withdrawn, "a-agent1") || !slices.Contains(second.Withdrawn, "c-host1") || slices.Contains(second.Withdrawn, "a-host1") {
		t.Fatalf("got %+v, %v", second, err)
	}
	for file, want := range map[string]bool{
		"127.0.1.1/certs/a-agent1.key": false, "127.0.1.1/viewer-token": false, "127.0.3.1": false,
		"127.0.1.9/certs/a-agent1.key": true, "127.0.1.1/certs/a-host1.key": true, "127.0.1.1/password": false, "127.0.1.1/password.verifier": true, "127.0.1.1/certs/db.shop.example.key": true,
	} {
		if _, err := os.Stat(filepath.Join(bundles, file)); (err == nil) != want {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestInitDoesNotReplaceAPasswordThatHasGoneMissing(t *testing.T) {
	dir := t.TempDir()
	if _, err := runInit(dir); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(filepath.Join(dir, "password")); err != nil {
		t.Fatal(err)
	}
	_, err := runInit(dir)
	if _, absent := os.Stat(filepath.Join(dir, "password")); err == nil || !strings.Contains(err.Error(), "copy it back") || absent == nil {
		t.Errorf("got %v, and of the file %v", err, absent)
	}
}

func TestInitReissuesNothingForAnotherFleetName(t *testing.T) {
	dir := t.TempDir()
	if _, err := runInit(dir); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "cellmend.yaml")
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, []byte(strings.Replace(string(text), "fleet: main", "fleet: mian", 1)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := runInit(dir); err == nil || !strings.Contains(err.Error(), `of the fleet "main"`) {
		t.Errorf("got %v", err)
	}
	if _, err := runInit(dir, "--revoke", pki.Operator); err == nil {
		t.Error("it revoked a certificate")
	}
	if _, err := pki.Load(filepath.Join(dir, "certs"), "main", pki.Operator); err != nil {
		t.Error(err)
	}
	if err := os.Remove(pki.Paths(filepath.Join(dir, "certs"), pki.Operator).Cert); err != nil {
		t.Fatal(err)
	}
	if _, err := runInit(dir); err == nil {
		t.Error("with no operator's certificate, it took the name")
	}
}
