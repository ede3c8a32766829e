package lab_test

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"cellmend/api"
	"cellmend/deploy/kubernetes/parcel"
)

var shards = []string{"s0001", "s0002", "s0003"}

// fleet is the release `shop` on a cluster.
type fleet struct {
	*cluster
	engine, password string
}

var settings = map[string]string{
	"postgres": "postgres: {settings: {shared_buffers: 16MB, min_wal_size: 32MB, cellmend.pool_size: 4}}",
	"mysql":    "mysql: {settings: {innodb_buffer_pool_size: 32M}}",
}

// install installs the chart with some values.
func (c *cluster) install(engine string, values ...string) *fleet {
	f := &fleet{cluster: c, engine: engine}
	f.run("make image ENGINE=%s", engine)
	f.helm("install", len(shards), append(values, "engine="+engine, "nodes.forgetAfter=3s")...)
	f.copyFiles()
	f.password = f.secret("shop-client", "password")
	return f
}

// copyFiles lets the test ask agents while the API is stopped.
func (f *fleet) copyFiles() {
	var vault struct{ Files parcel.Files }
	f.check(parcel.Open([]byte(f.secret("shop-fleet", "fleet")), &vault))
	f.check(vault.Files.Write(filepath.Join(f.own, "fleet")))
}

func (f *fleet) helm(verb string, shards int, values ...string) {
	file := filepath.Join(f.own, "shards.yaml")
	f.check(os.WriteFile(file, fmt.Appendf(nil, "groups: [{name: main, shards: %d, engine: %s, %s}]", shards, f.engine, settings[f.engine]), 0o600))
	f.run("helm %s shop deploy/kubernetes/chart --wait --timeout 6m --set-file fleet=%s --set %s", verb, file, strings.Join(values, ","))
}

func (f *fleet) secret(name, key string) string {
	return string(must(base64.StdEncoding.DecodeString(f.run("kubectl get secret %s -o 'jsonpath={.data.%s}'", name, key))))
}

// ask returns false if no agent answers.
func (f *fleet) ask(report proto.Message, command string) bool {
	out, err := f.try("cellmend %s --json", command)
	return err == nil && protojson.Unmarshal([]byte(out), report) == nil
}

func (f *fleet) overview() *api.Overview {
	overview := new(api.Overview)
	f.ask(overview, "status") // an empty one passes no test
	return overview
}

func (f *fleet) shard(name string) *api.ShardReport {
	report := new(api.ShardReport)
	f.await("a report on "+name, func() bool { return f.ask(report, "status "+name) })
	return report
}

func (f *fleet) healthy() bool {
	counts := f.overview().GetCounts()
	return counts.GetTotal() > 0 && counts.GetHealthy() == counts.GetTotal()
}

// whole also asks for every store's members, no drain, and no part that is behind.
func (f *fleet) whole() bool {
	o := f.overview()
	return f.healthy() && len(o.GetHolds())+len(o.GetOldConfigurations()) == 0 && !slices.ContainsFunc(o.GetStores(), func(s *api.StoreLine) bool {
		return s.GetReach() != api.Reach_REACH_UP || len(s.GetMembersDown())+len(s.GetMembersUnknown()) > 0
	})
}

// members returns a shard's primary and its followers.
func (f *fleet) members(shard string) (primary *api.Member, followers []*api.Member) {
	record := f.shard(shard).GetInspection().GetRecord()
	for _, m := range record.GetCohort() {
		if m.GetId() == record.GetPrimary() {
			primary = m
		} else {
			followers = append(followers, m)
		}
	}
	return primary, followers
}

// status is nil unless the replica answers.
func (f *fleet) status(shard string, replica *api.Member) *api.Status {
	for _, s := range f.shard(shard).GetInspection().GetReplicas() {
		if s.GetMember().GetId() == replica.GetId() {
			return s.GetStatus()
		}
	}
	return nil
}

func nodeOf(m *api.Member) int { return int(m.GetAddr()[len("10.177.0.1")] - '0') }

// repairs lists the repairs that agents have finished by themselves.
func (f *fleet) repairs() []*api.Repair {
	history := new(api.History)
	f.await("the history", func() bool { return f.ask(history, "history --limit 1000") })
	return slices.DeleteFunc(history.GetRepairs(), func(r *api.Repair) bool { return r.GetBy() != "" || r.GetError() != "" })
}

func (f *fleet) service() []string {
	return []string{f.run("kubectl get service shop -o 'jsonpath={.spec.clusterIP}'")}
}

func (f *fleet) pods(component, field string) []string {
	return strings.Fields(f.run("kubectl get pods -l app.kubernetes.io/component=%s -o 'jsonpath={.items[*].%s}'", component, field))
}
